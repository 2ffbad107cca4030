# Column grants failed every conditional write

- **Found by** a model tester of the operator's tools.
- **Symptom.** With grants on only the mapped columns, the set-up reported ready, and each conditional write got `permission denied`.
- **Cause.** Its probe reads the row's `xmin`, which column grants do not cover.
- **Fix.** For a writable mapping, the set-up grants `SELECT (xmin)`. No other statement of a write reads a system column of the table.
- **Test.** `TestSetUpGrantsWhatAConditionalWriteReads`.
