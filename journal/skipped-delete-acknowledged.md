# A skipped DELETE was acknowledged

- **Found by** an independent model tester of PostgreSQL.
- **Symptom.** With a soft-delete trigger, DEL returned 1 and the key stayed.
- **Cause.** A write assumed that its statement did what it said.
- **Fix.** The write's effect is checked in its own transaction.
- **Tests.** `TestSkippedWriteIsNeitherRepeatedNorAcknowledged`.
- **Cost.** None measured.
