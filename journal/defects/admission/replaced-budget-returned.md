# A replaced budget returned, and stayed

- **Found by** two model testers on real processes, for the first three cases. The last came from reading.
- **Symptom.** A fleet kept 1% of its configured budget through every restart.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A lower `origin.budget` is reverted after one shard has started with it | The other shard stored it as its own override, which nothing ended. | A report keeps its configured budget and revision, and a later one [replaces it](../../decisions/budget-history.md). | `TestRevertedConfiguredBudgetOfAPeerEnds` |
| A start with a lower setting ends before it has reached the log | Holders kept a change that the origin had never saved. | Such an origin reports its stored state. | `TestConfiguredBudgetOfAStartThatNeverReachedTheLogIsNoChange` |
| 774188c raises the budget during a rollback | It leaves the lowering's revision, and the lower of two equal revisions won. | A stored part that differs from its history gets the next revision. | `TestRaiseDuringARollbackOutlivesTheUpgrade` |
| After a restore, a holder that missed a raise reports | Each report was judged by itself. | The latest report counts. | `TestRestoredOriginTakesTheLastOfTwoReports` |

- **Cost.** Format 3 of the settings, while the last change is a report.
- **Also.** The manual took `create-log --budget` from the sum of the shards' metrics, which revives a higher budget if one had missed a lowering. It now takes the lowest.
