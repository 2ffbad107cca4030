# `warm` succeeded without any cache node

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** Just after `create-log`, `warm` exited with 0 and "Scanned 0 rows into 0 cache nodes."
- **Cause.** A new log publishes a map before the first heartbeat, and the command ended once no node was unfinished.
- **Fix.** The command waits, and says why, while any shard's map has no node.
- **Test.** `TestWarmWaitsForAShardWithoutNodes`, which returned success without the fix.
- **Elsewhere.** `drain`, `explain` and the key commands need a node of the map, so they fail without one.
- **Cost.** None.
