# A DEL after a migration deleted other data

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** `DEL` just after `ADD COLUMN` deleted the whole row.
- **Cause.** The statements came from the last observed definition, and the transaction never checked it.
- **Fix.** A last statement compares the table, its mapped columns, its key index and its column count, and rolls back on a difference. An `ERR` from an outdated definition becomes a refusal. The fill's stamp was not reused: it changes on harmless DDL and visits every partition.
- **Removed.** The applier compared the names of the table and its columns again for a delete that found no row. The write holds the locks that those renames need, so only the schema's name is still compared there. The two mutants now change the write's check.
- **Test.** TestWriteChecksTheDefinitionInItsTransaction, TestDefinitionCheckRejectsAnOutdatedSnapshot.
- **Cost.** A third statement for each write. The rate was not measured again.
