# The set-up's unique index failed the application's upserts

- **Found by** a model tester of the clients and lists, on real processes.
- **Symptom.** After the set-up of a list, 906 of 88,447 concurrent `INSERT ... ON CONFLICT (id)` statements failed with a duplicate key, and two updates of the parent column deadlocked.
- **Cause.** The identity was a new unique index on the primary key and the parent. `ON CONFLICT` resolves a race only in its own index, and the update of a unique index's column locks the row against foreign keys.
- **Fix.** `--apply` creates an index only if its columns make up several existing unique indexes, which already have both effects. Otherwise it sets `REPLICA IDENTITY FULL`.
  Where that would reject updates, it prints the index with these costs, and runs nothing.
- **Rejected, not built.** Leaving every such identity to the operator: each list would need a manual step, and so would a table without a primary key, which earlier releases set up.
- **Tests.** `TestIdentityOfAListAddsNoConflict`, `TestApplyLeavesAnIndexThatAddsConflictsToTheOperator`.
- **Cost.** The whole old row in the WAL. From PostgreSQL 18, a generated column that is added later and is not published makes the table reject updates, which the set-up says. No identity avoids both harms there.
- **Open.** Beside a generated column, the set-up accepts `FULL` only if its own config needs that, so it refuses a second fleet without the first one's list. Untried: accepting it if another publication has the generated columns.
