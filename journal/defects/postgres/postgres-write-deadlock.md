# Writes aborted a migration with a deadlock

**Found by** an independent model tester of the PostgreSQL origin.

**Symptom.** Beside a stream of `SET`s, 5 to 9 of 10 transactions that created an index and then added a column ended in `deadlock detected`.

**Cause.** A write's first statement read the table, and its second waited for a stronger lock behind the index. The migration then needed the write's first lock.

**Fix.** Each write's transaction begins by parsing a statement that takes `ROW EXCLUSIVE`, and never runs it.

**Test.** `TestWriteDoesNotDeadlockWithAMigrationThatUpgradesItsLock` failed before.

**Cost.** One more parse for each write, and no round trip.

## The migration of one partition

**Found by** an independent model tester of that fix: 7 of 20 migrations that named only a partition were still aborted.

**Cause.** Parsing locks only the root, so a write still upgraded its lock on the partition.

**Fix.** A write to a partitioned table begins with `EXPLAIN` of its change, whose planning takes `ROW EXCLUSIVE` on the key's partition too.

**Test.** All three cases of `TestWriteDoesNotDeadlockWithAMigrationOfItsPartition` failed before.

**Cost.** Such a write sends its value and plans its change twice. The loss of throughput was not measured.
