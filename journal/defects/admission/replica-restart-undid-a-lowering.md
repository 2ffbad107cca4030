# A replica's restart with an unchanged file ended a lowering

- **Found by** a model tester, on real processes with origin replicas. No release had replicas.
- **Symptom.** During a rolling change of `origin.budget` from 2,000 to 1,500, `lodestar budget 100` succeeded. After crashes and restarts alone, a second had 1,442 or 1,944 reads.
- **Cause.** A start counted as a change if its file differed from the replicated setting, which may be another replica's. [The previous fix](failover-raised-the-budget.md) held the setting's date only in memory.
- **Fix.** Each replica stores its setting, with the revision of its first start with it, in `local-budget-v1`. Only another value draws a revision.
  An origin that has never been a replica writes no such file: the stored setting is its own, and a start that the log refuses leaves the directory unchanged.
- **Rejected at first.** Dating an unchanged but lower setting at each start: a crash in a rolling raise would undo the raise, and no restart would bring it back.
- **Tests.** `TestRestartWithAnUnchangedSettingKeepsALowering`, `TestStandbysChangedSettingOutlivesItsRestart`, `TestDamagedLocalBudgetIsRefused`.
- **A regression, found by the next model tester.** Only one replica had a higher setting, applied it, and reverted it as a standby. After all had restarted with 100, a second had 1,930 reads.
  So the rejected rule now applies, but only at an activation, and only if it lowers the budget. An undone raise refuses misses, while this overran the database.
  `TestRestartEndsARaiseThatAStandbyHasReverted` failed without it. No independent tester has tried this last change.
- **Cost.** One synced file at a replica's start with another setting. If a replica restarts with the old file during a rolling raise and then takes over, the raise needs `lodestar budget N`, or that replica's activation with the new file.
