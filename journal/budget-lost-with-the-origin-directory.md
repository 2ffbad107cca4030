# A lowered budget was lost with the disk

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After `create-log` on a lost disk, a budget of 100 became 40,000 while every cache was empty.
- **Cause.** The budget is stored only in the origin's directory.
- **Fix.** `create-log` takes `--budget`, requires it for a PostgreSQL origin without a stored budget, and prints the budget.
- **Tests.** `TestCreateLogNeedsTheBudgetOfALostOrigin`.
- **Cost and limits.** Scripts for that recovery need the flag. A directory that is restored from a copy holds the budget of that copy, which the command prints but cannot know to be old.
