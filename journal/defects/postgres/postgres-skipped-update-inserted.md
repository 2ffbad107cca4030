# A skipped UPDATE ran an INSERT

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** A duplicate row, a second fee, or `ERR` with committed trigger effects.
- **Cause.** No updated row was taken for no row.
- **Fix.** A `SET` locks the row first, and inserts only if there is none. A missing row or a conflict rolls back.
- **Test.** TestSkippedWriteIsNeitherRepeatedNorAcknowledged, TestInsertAfterAConcurrentOneIsRolledBack.
- **Cost.** A row lock. A `SET` that loses a race with an insert is refused.
