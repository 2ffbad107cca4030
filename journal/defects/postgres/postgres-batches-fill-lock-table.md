# Batches over many partitioned tables filled PostgreSQL's lock table

- **Found by** a model tester, on real processes.
- **Symptom.** Pipelined `SET`s to 40 tables, each with 48 partitions and four indexes, held up to 22,091 locks. The application's statements and logins failed with `out of shared memory`.
- **Cause.** A batch's generic plans lock every partition and index. Only the partitions of one table were bounded, not the tables of a batch, nor those that its foreign keys reference, and four batches run at once.
- **Fix.** The rules that each batch checks count the relations of its table and of the referenced ones. The batches of a series together lock at most an eighth of the lock table, beside the [shares of reads](../../decisions/postgres-lock-budget.md). A batch ends before a table that does not fit.
- **Tests.** `TestBatchesKeepToTheirShareOfTheLockTable`, `TestBatchesOfASeriesShareItsLockLimit`.
- **Cost.** With the default settings, writes that alternate among more than three such tables run alone, and one such table has three connections instead of four. The tester had measured single transactions as faster for that load.
