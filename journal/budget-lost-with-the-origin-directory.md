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
- **Cost.** Without a log, the command fails after its timeout, although the lower budget is in force. `PUT /v1/budget` still replies once the budget is saved.

## Open: a restore together with the log

`TestRestoreOfOriginAndLogKeepsALoweredBudget` is an expected failure. The restored disks equal those of a fleet that was stopped at the backup and started again, which must use the stored budget unattended.
So only state outside them could decide, and each candidate fails:

| Holder | Why not |
| --- | --- |
| Admission servers | They have no disk, so a restart leaves nothing. |
| Cache nodes | Their disks may be lost at any time, and an empty fleet is when the budget matters most. |
| PostgreSQL | A lowering must work while it is overloaded or down, and it can be restored too. The simulated origin has none. |
| Other shards' origins | Built: they pass on a missed lowering, unless they are restored too. |
| The config file | It works today, through `origin.budget`, but `lodestar budget` cannot write the origin's copy. |

Each of the first three would narrow the case without closing it, and none was built.
