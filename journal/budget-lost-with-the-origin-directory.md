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
- **Cost and limits.** Scripts that run `create-log` need the flag. The lowering does not wait for the log. If the directory is restored before the record reaches the log, or the log is restored with it, no disk holds the lower budget.
