# A lowered budget was lost with the disk

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After `create-log` on a lost disk, a budget of 100 became 40,000 while every cache was empty.
- **Cause.** The budget is stored only in the origin's directory.
- **First fix.** `create-log` required `--budget` for a PostgreSQL origin without a stored budget. A directory that was restored from a copy still brought back that copy's budget: through `create-log`, and
  by a plain start if no row had changed since.
- **Fix.** `create-log` always requires `--budget`, since only the lost log could show that a directory is current. A lowering is followed by a record, if necessary a no-op, so the log exposes every earlier copy.
  A start with a budget from `lodestar budget` repeats that record.
- **Tests.** `TestCreateLogNeedsTheBudgetOfALostOrigin`, `TestRestoredOriginDirectoryKeepsALoweredBudget`, `TestCopyFromBeforeALoweredBudgetIsBehindTheLog`.
- **Rejected.** Storing the budget in PostgreSQL: a lowering must work while that is overloaded or down, and it can be restored too.
- **Cost.** Scripts that run `create-log` need the flag.

## A restore before the record reached the log

- **Symptom.** `lodestar budget 100` succeeded while the log was down. A restore of the origin's directory then brought back the higher budget.
- **Fix.** The origin's status says whether the lowering's record is in the log, and the command waits for that.
- **Test.** `TestLoweredBudgetIsConfirmedOnlyOnceItIsInTheLog`.
- **Failed.** An independent model tester broke the first form twice. A restart forgot the wait after a lowering to the configured budget; the stored ceiling now stays until the record is in the log
  (`TestLoweringToTheConfiguredBudgetAwaitsTheLogAfterARestart`). A starting origin, whose database is read-only, kept a lowering only in memory;
  it now saves it in `pending-settings-v1` (`TestBudgetOfAStartingOriginIsSavedWithoutTheLog`). An earlier release ignores that file.
  Another tester then had a change confirmed on an outdated copy, to which it was a raise, and flipped a bit of that file. Any change now waits for the log's first answer, and the file has a checksum (`TestDamagedPendingSettingsAreRefused`).
- **Cost.** Without a log, the command fails after its timeout, although the lower budget is in force. At an origin that has reached the log, `PUT /v1/budget` still succeeds once the budget is saved.

## A rollback before the origin reached the log

- **Symptom.** A starting origin answered `PUT /v1/budget` with 200, so `lodestar budget 100` of 1b1f8b8 succeeded. After a rollback to that release, which ignores `pending-settings-v1`, the budget was 40,000.
- **Fix.** Such an origin still saves and applies the budget, but answers 409 and names the rollback. The earlier command fails, and the current one waits for the log as before.
- **Test.** `TestStartingOriginDoesNotConfirmABudget`.
- **Rejected.** Writing to the database before the log has answered: [a refused start](../origin/start-on-an-unfinished-copy.md) must change nothing.
- **Cost.** A script that sends the request itself must repeat it. A rollback still drops a change that was never confirmed.

## A restore together with the log, beside a running admission server

- **Symptom.** A budget of 100 became the backup's 40,000.
- **Fix.** Each share state carries the budget and an offset that is durable in the origin, which passes each lowering's record. An admission server returns the last one to the next origin.
  A run that started before that offset of the same log has been restored, and saves the lower budget before it grants that server a share. A change by the operator in this run, or of `origin.budget`, takes precedence.
- **Tests.** `TestRestoredOriginRecoversALoweredBudgetFromAdmission`, `TestCheckpointDoesNotUndoARaise`, `TestServerReportsTheLastBudgetToTheNextOrigin`.
  On real processes the budget stayed 100 with the simulated origin, PostgreSQL, two shards, and one surviving server.
- **Rejected.** Taking any lower budget that a server remembers: one that missed a raise would undo it at an ordinary restart.
- **Cost.** Five integers in version 3 of two messages, and one more share state for each lowering.
- **Limits.** A restarted server can get shares of the higher budget until a surviving one connects. The restore goes unnoticed if the origin commits past the offset and restarts before then.
- **Not covered.** An independent model tester got the higher budget back by restoring an older and then a newer backup, or one from before `create-log` (`TestRestoreOfAnEarlierLogKeepsALoweredBudget`, an expected failure).
  An offset does not order budgets across histories. The shards' revision would, but a fleet of one shard does not store it. That change of format was not built.

## A restore together with the log, and a restart of every admission server

`TestRestoreOfOriginAndLogKeepsALoweredBudget` is an expected failure. The restored disks equal those of a fleet that was stopped at the backup and started again, which must use the stored budget unattended.
So only state outside them could decide, and each candidate fails:

| Holder | Why not |
| --- | --- |
| Admission servers | Built, but they have no disk, so a restart leaves nothing. |
| Cache nodes | Their disks may be lost at any time, and an empty fleet is when the budget matters most. |
| PostgreSQL | A lowering must work while it is overloaded or down, and it can be restored too. The simulated origin has none. |
| Other shards' origins | Built: they pass on a missed lowering, unless they are restored too. |
| The config file | It works today, through `origin.budget`, but `lodestar budget` cannot write the origin's copy. |

Cache nodes or PostgreSQL would narrow the case further without closing it, and neither was built.

[One exchange among all holders](../../decisions/budget-exchange.md) has since replaced the checkpoint, and both tests pass.
A restore beside holders that are all silent [remains open](../../decisions/budget-exchange.md#why-a-silent-holder-cannot-be-awaited).
