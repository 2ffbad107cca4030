# A skipped UPDATE went on to INSERT

- **Found by** an independent model tester of a shop's database.
- **Symptom.** A trigger skipped the update, and SET added a duplicate row.
- **Cause.** A write assumed that its statement did what it said.
- **Fix.** The write's effect is checked in its own transaction.
- **Tests.** `TestSkippedWriteIsNeitherRepeatedNorAcknowledged`, `TestInsertAfterAConcurrentOneIsRolledBack`.
- **Cost.** None measured.
