# A few misses filled PostgreSQL's lock table

- **Found by** two model testers, on real processes.
- **Symptom.** With a key of two columns and about 3,000 partitions, 80 misses a second failed the application's updates and logins with `out of shared memory`.
- **Cause.** A lookup of several such keys gave the planner no constant, so it locked every partition and index, on each read connection. Lists, pages, samples and the search for unlocked partitions did too, and so did any lookup under `plan_cache_mode = force_generic_plan`.
- **Fix.** The origin computes the locks of each read from the catalogs, and keeps them within a share of the lock table. [The decision](../../decisions/postgres-lock-budget.md) has the rules.
- **Tests.** `TestLookupsOfManyPartitionsKeepToTheirShareOfTheLockTable`, `TestLockCountsBoundTheLocksOfEveryPartitionedShape`, `TestReadThatNeedsOverHalfOfTheLockTableIsRefused`, `TestReadsAboveTheirShareOfTheLockTableRunAlone`.
- **Cost.** Keys of many partitions take several queries. A scan or export that needs over half of the lock table is refused until that is larger.
- **Open.** Each shard takes half of the table for its scan: 8 shards held up to 22,148 locks of a nominal 6,400, although no statement failed. Untried: dividing that half, or an advisory lock for wide reads.
