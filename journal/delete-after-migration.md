# DEL after a migration deleted other data

- **Found by** an independent model tester of PostgreSQL.
- **Symptom.** It deleted the row, with a new column's data.
- **Cause.** The write used the definition that the origin had last seen.
- **Fix.** The write checks the definition in its own transaction.
- **Tests.** `TestWriteChecksTheDefinitionInItsTransaction`, `TestDefinitionCheckRejectsAnOutdatedSnapshot`.
- **Cost.** A catalog check per write; not measured.
