# Log replicas served a truncated copy, or deleted an incomplete one

- **Found by** a model developer, who looked for [the origin's fault](../origin/start-on-an-unfinished-copy.md) in the log.
- **Symptom.** Three replicas whose last segments were cut in half answered head 40 instead of 100. With a missing or truncated checkpoint they deleted their segments, and answered head 0 once it had been copied.
- **Cause.** A short or missing last segment looked like a torn write. The rules for a restart cover one such disk, but an interrupted move of a fleet makes several.
- **Fix.** `watermark-v1` holds the end of the last sync and the last segment's number. A replica whose files do not reach it acts as an empty one. It removes an unusable log only at its first write, after a leader's confirmation.
  The checkpoint and each segment carry a flag, which exposes a missing or outdated watermark. The flag takes the place of a stored vote, which every release replaces at its start, so a rollback still reads the files.
- **Tests.** `TestLogOnUnfinishedCopiesWaitsUntilTheyAreFinished`, `TestUnfinishedCopyIsIgnoredOrEqualsOneOfItsSources`. `TestPowerLossAtAnyWriteKeepsTheLog` guards against false refusals.
- **Failed or rejected.** A new format version would end rollbacks. A constant flag in the checkpoint survives a trim by an earlier release, and would refuse the next upgrade: `TestLogOpensAfterATrimByAnEarlierRelease`.
  The random faults first failed in 2 of 400 seeds, because they tore the first write of a segment without the watermark's sync that precedes it. They now perform that sync.
- **Cost.** One unsynced 32-byte write for each sync, one sync for each segment, and two at a start. A replica with a damaged last segment fetches the whole log instead of its end, and two such replicas of three stop the log.
- **Limits.** A copy that has not yet altered the data of an earlier copy is an old disk. Files that only an earlier release has written have no watermark. After a power loss, it can lack the syncs since the kernel's last writeback.

## A failed sync

- **Cause.** The replica exits after EIO, but Linux can keep the unwritten pages readable and report success for the next sync. The next run could then acknowledge entries that no disk held.
- **Fix.** Before it exits, the replica overwrites the start of the failed write, so that the next run sees a torn tail. The origin needs nothing like it, because each start copies its WAL and manifest to new files.
- **Test.** `TestEntriesOfAFailedSyncAreNotRecovered`, on an in-memory disk. No real device was made to fail.
