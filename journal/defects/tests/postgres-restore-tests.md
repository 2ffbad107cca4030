# Tests of restores and confirmations had become weaker

- **Found by** independent model reviewers, who compared the tests with those of the last release.
- **Cause.** When the origin began to [refuse an unknown history](../postgres/postgres-accepted-history.md), tests that then failed were narrowed, or deleted with the heuristics that they covered.

| Weakness | Now | Seen to fail when |
| --- | --- | --- |
| The model moved each backup from before a failover to a new timeline. | It keeps the earlier timeline. A top-level step restores on a new one first, and checks that recovery too. | A confirmation does not lower the timeline's floor: `restore/1(fail-over/2)` fails, and passed before. |
| Only about 1 seed in 125 draws such a restore, and none of CI's. | `TestRestoreToAnEarlierTimelineUnderARunningOrigin` | The same |
| The model confirmed after any restart and lost slot within a step, in any order and on any shard. | `historyEvidence` applies the manual's table to each shard, with the primary's timeline and replay time. A `STRICT` reply cancels all earlier events. | A promotion is no evidence: `restart-origin/1(restart-database/1 fail-over/2)` fails, and passed before. |
| The standby export's test stopped the origin before the restore. | `TestExportFromAStandbyAfterARestoreUnderARunningOrigin` has the former steps and a confirmation. The export was then refused, and must now have the primary's rows. | Digests are not compared. |
| Cases that need no confirmation were deleted, such as a repeated `create-log` and two invalidated slots. A moved directory and an archive recovery had no test. | `TestDocumentedContinuationNeedsNoConfirmation` runs the table's cases on real servers. | A followed run is not accepted, `create-log` ignores the accepted history, a promotion is no evidence, or a repeated transaction is none. |
| The test of [writes that return no state](../protocols/reads-between-pipelined-writes.md) had never failed. | It has the mutant `keyWithoutAStateIsNotOvertaken`. One rule had no test, and now has `TestReadIsNotOvertakenAfterItsKeyHadNoMemoryForAState`. | No key or every key is remembered, or any one of the three causes is ignored. |

- **Not restored.** Two deleted cases accepted a snapshot or base backup on the same timeline. Such a server cannot be told from a former primary, so `TestRestoredBackupIsAGap` and `TestServerWithoutASlotNeedsAConfirmation` require its refusal.
- **What they showed.** A failover without the slot is refused if it precedes the first start after an upgrade. The earlier release stored no system or timeline, so the origin has nothing to compare. The changelog said so, and the manual now does too.
- **A hang of the model.** Of 24 generated plans of nested restores, failovers, restarts and lost slots, 23 passed. In `pause-replay(restart-database drop-slot)`, the paused synchronous standby never reconnected, and the model waited for its own commit. A restart now resumes that standby's replay.
- **Rejected.** Drawing either timeline at random would have halved the restores on an earlier one. A new action would have changed every seed's plan.
- **Cost.** About 55 s of test time, in six fleets that run in parallel. CI's schedules have the same steps, and one more query for each new primary.
