# A backup with a plan created the same log twice

- **Found by:** an independent model tester, on real processes with PostgreSQL. No release had plans.
- **Symptom:** the origin's directory was copied between an interrupted `create-log` and its repetition, and restored later. The next `create-log` printed the same log ID and start,
  so a running node kept its entries, and served a replaced price as fresh, also to `STRICT`.
- **Cause:** a stored plan was always resumed, although nothing shows whether it has been committed since the copy.
- **Fix:** each run of the origin draws its own log ID, and renumbers again. Two plans of one creation can then exist, so a log replica takes a plan only in place of the one that the command has read.
  A plan also names the log that it replaces, and the simulated origin refuses if another replica has a store of any other log.
- **Rejected:** resuming a plan that a log replica has staged. A replica that was down throughout keeps its staged plan, and looks empty.
- **Changed guard:** `bootstrap` accepts a staged plan of another log ID while an origin is prepared, because the origin may have restarted since. Without a prepared origin it still refuses.
- **Tests:** `TestBackupOfAPreparedOriginGetsAnotherLog` and `TestDelayedStepStagesNoPlanOfAnEarlierRun`, each with a mutant. `TestOriginHandsOutOnePlanUntilItsCommit` had pinned the resumption, and now expects one plan in each run.
