# A lock on one partition refused the others

**Found by** an independent model tester of the earlier fixes.

**Symptom.** During `CREATE INDEX` on one partition, 100 of 100 writes of another were refused. During `LOCK`, so were half of its misses or more.

**Cause.** The generic plan of a prepared write locks every partition. A miss that timed out failed its batch, and the family's other misses for 500 ms.

**Fix.** The statements that name a partitioned table are not prepared. Its misses that a lock has failed are queried singly, with a `lock_timeout` of 1 ms. None of 100 was then refused in either case.

**Tests.** `TestLockedPartitionRefusesNoWriteOfAnother` and `TestLockedPartitionRefusesNoMissOfAnother` failed before.

**Cost.** Pipelined writes to a table of four partitions fell from 2,400 to 1,100 a second on three cores, in three runs each. Those to a plain table fell from 3,700 to 2,900, with this and the other fixes of the writer together.

**Remaining.** Single queries are limited to 100 a second. The lookup of a key of several columns selects its partition only when it runs, so it needs every partition's lock. `TestLockedPartitionRefusesNoMissOfAnotherWithAMultiColumnKey` shows that as an expected failure. Constants in the query select the partition during planning, and passed the lock in SQL. But PostgreSQL 14 then chose a secondary index, and read 5,000 rows for one key, so that was not built. [Bounded reads](../../decisions/bounded-reads.md) later fixed both.

**Open.** A later model tester found that the locked partition's misses use those queries too: beside 1,000 a second, 72 of 100 misses of another partition were refused. There was no time for an attempt.
`TestManyMissesOfALockedPartitionRefuseNoMissOfAnother` is an expected failure.
