# Commits that waited for a standby deadlocked the origin

**Found by** an independent model tester of the PostgreSQL origin.

**Symptom.** After a synchronous standby restarted during four large updates, every read was refused until the origin restarted.

**Cause.** The invisible commits filled the decoder's queue, and the applier took a new snapshot only when something arrived through it.

**Fix.** The applier takes a snapshot every 100 ms while a commit is invisible.

**Tests.** `TestVisibleCommitIsAppliedWithoutAMarker`.

**Cost.** Ten catalog queries a second meanwhile.

**A lead from a model review of the documented limits.** While the standby was down, 64 MiB of waiting commits still filled the queue, and every read was refused. The applier now moves the largest of them to disk until they hold at most half of it.
Each holds a connection to the server, which bounds their number. They are then applied as large transactions, so their families can lag briefly when the standby returns.

The first test waited for that refusal. It is now `TestInvisibleCommitsAboveTheQueueSizeRefuseNoRead`, with two more commits and a read during the outage, and it failed before.
Several write connections would not help the writes, since each must wait for the same standby.
