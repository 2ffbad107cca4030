# A batch published its writes out of order

- **Found by** a model tester's history checker, on real processes: 34 pipelined `SET`s in one run had a lower version than an earlier `SET` of another key on their connection. The tester suspected batches, and exempted overlapping `SET`s from the rule.
- **Promise.** A connection's writes apply in order across the keys of a shard. The manual defines versions only per key, but in 5d96ac2b they and the log followed that order. No read is known to have been wrong: a batch commits atomically, and is acknowledged only once all of it is in the log.
- **Cause.** A batch runs one statement for each round and template, and the origin published its changes in the order of those statements. `SET a 1`, `SET a 2`, `SET b 1` became `a 1`, `b 1`, `a 2`, so a node could apply the last write before the second. Parallel connections were not the cause: it shows on one, and their batches commit in order.
- **Fix.** The origin sorts a batch's changes by their writes. A change that is no write's own, such as that of the same row's key in another family, keeps its order among the changes of its key.
- **Tests.** `TestBatchPublishesItsWritesInTheirOrder`. `TestParallelBatchesCommitInTheOrderOfTheirWrites` allowed any order within a transaction, and now allows none. Both failed before the fix.
- **Cost.** A sort and a map for each batch, in the applier.
