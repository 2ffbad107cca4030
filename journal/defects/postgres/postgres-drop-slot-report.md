# Dropping a slot reported success while it remained

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** A renamed database kept the slot and its WAL.
- **Cause.** No matching slot counted as success.
- **Fix.** A remaining slot of that name is an error that names its database.
- **Test.** TestDropSlotReportsASlotOfAnotherDatabase.
- **Cost.** None.
