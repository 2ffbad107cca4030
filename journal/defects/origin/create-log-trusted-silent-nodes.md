# `create-log` accepted an outdated store while the nodes were down

- **Found by:** an independent model tester, on real processes with the simulated origin, after [the second fix](create-log-ignored-restarted-nodes.md).
- **Symptom:** with every node that was ahead of the store stopped, the command succeeded without `--restore-backup`, and an acknowledged write was lost.
- **Cause:** the command took the absence of evidence of a later state for evidence of none. Without a log, nothing lists the nodes.
- **Fix:** it needs two signs that the store is current, or `--restore-backup`.
  - **The files are the original ones.** Whenever the store becomes writable, which follows the log's consent, it rewrites `copy-marker-v1` and records that file's ctime in `copy-marker-time-v1`. No copy can keep a ctime.
  - **On running processes, a node has run since the log was lost.** Its subscription names a log, and a restarted node's does not. This covers a volume's snapshot, which keeps the ctime. The command waits instead of refusing, because a node may be slow to connect.
- **Rejected, not built:**
  - The inode number: a copy into an emptied directory can get the same one.
  - A marker that is written once: `rsync` skips it as unchanged.
  - A node whose index reaches the store's: the origin acknowledges a write before the nodes have it, so a loss of the log under load would fail that check.
  - `--restore-backup` for every stopped fleet: it is sound, but breaks the procedure of release 5d96ac2b.
- **Tests:** `TestCreateLogRefusesAStoreThatAStoppedNodeHasPassed`, `TestCreateLogWaitsForANodeThatHasFollowedTheLog`, `TestCopyOfADirectoryNeedsARestore` and `TestOutdatedSourceNeedsARestore`, with two mutants.
- **Cost:** four syncs at each start of an origin. A current store needs the flag too if it was moved to another file system or had its owner changed after the log's loss, or if every node has restarted since.
- **Open:** a volume's snapshot on a stopped fleet (`TestCreateLogOnAStoppedFleetRefusesASnapshotOfTheVolume`), or beside a running node that missed every later write or owns no partition. A directory that release 5d96ac2b wrote last has no marker. [No check covers every case](../../decisions/impossible-guarantees.md#an-outdated-snapshot-of-the-origins-volume).
