# Writes aborted a migration with a deadlock

**Found by** an independent model tester of the PostgreSQL origin.

**Symptom.** Beside a stream of `SET`s, 5 to 9 of 10 transactions that created an index and then added a column ended in `deadlock detected`.

**Cause.** A write's first statement read the table, and its second waited for a stronger lock behind the index. The migration then needed the write's first lock.

**Fix.** Each write's transaction begins by parsing a statement that takes `ROW EXCLUSIVE`, and never runs it.

**Test.** `TestWriteDoesNotDeadlockWithAMigrationThatUpgradesItsLock` failed before.

**Cost.** One more parse for each write, and no round trip. **Remaining,** by reading: a write still upgrades its lock on a partition, which matters to a migration that names only that partition.
