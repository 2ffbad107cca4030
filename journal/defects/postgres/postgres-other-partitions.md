# A lock on one partition refused the others

**Found by** an independent model tester of the earlier fixes.

**Symptom.** During `CREATE INDEX` on one partition, 100 of 100 writes of another were refused. During `LOCK`, so were half of its misses or more.

**Cause.** The generic plan of a prepared write locks every partition. A miss that timed out failed its batch, and the family's other misses for 500 ms.

**Fix.** The statements that name a partitioned table are not prepared. Its misses that a lock has failed are queried singly, with a `lock_timeout` of 1 ms. None of 100 was then refused in either case.

**Tests.** `TestLockedPartitionRefusesNoWriteOfAnother` and `TestLockedPartitionRefusesNoMissOfAnother` failed before.

**Cost.** Pipelined writes to a table of four partitions fell from 2,400 to 1,100 a second on three cores, in three runs each. Those to a plain table fell from 3,700 to 2,900, with this and the other fixes of the writer together.

**Remaining.** Single queries are limited to 100 a second. The lookup of a key of several columns selects its partition only when it runs, so it needs every partition's lock. `TestLockedPartitionRefusesNoMissOfAnotherWithAMultiColumnKey` shows that as an expected failure. Constants in the query select the partition during planning, and passed the lock in SQL. But PostgreSQL 14 then chose a secondary index, and read 5,000 rows for one key, so that was not built. [Bounded reads](../../decisions/bounded-reads.md) later fixed both.

**Second fix.** A later model tester found that the locked partition's misses used those queries too: beside 1,000 a second, 72 of 100 misses of another partition were refused.
The origin did not know a key's partition. It now reads the locked tables from `pg_locks`, and the other partitions' constraints from `pg_get_partition_constraintdef`, which would wait for a locked one.
The server tests a batch's keys against those, without reading a row, and the keys that pass share one lookup. The single queries and their rate limit are gone.
Bisecting a batch was rejected without a trial, because hash partitions spread the locked keys over every half. So was querying partitions directly, which needs grants on each.

A key of several columns, or a list, prunes only with constants, so that lookup has a branch for each key: 10.8 ms instead of 2.4 ms for 64 keys on 8 partitions (`BenchmarkReads`, one run on a loaded machine).
`TestManyMissesOfALockedPartitionRefuseNoMissOfAnother` was an expected failure, and now covers seven shapes. A key that no partition accepts is refused during the lock, because no constraint tells it from a locked one.
