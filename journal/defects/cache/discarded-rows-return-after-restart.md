# Truncated rows returned after a restart

- **Found by** an independent model tester of the cache node.
- **Symptom.** A miss that was read before a `TRUNCATE` arrived during the sweep of the discarded entries. After a restart the node returned the row as fresh, and donated it.
- **Cause.** Only the store's reads and scans knew the family's version floor. `install` replaced the hidden entry, and appended the value to the change file of a
  snapshot whose offset was past the discard, so no replay removed it.
- **Fix.** `install`, the only path into the store, turns every version below the floor into an invalidation. That covers fills, peers' replies, write acknowledgements,
  chunks, and snapshots that load after the sweep. A discard of all families sets a floor too. The floors end with their log: they had kept a new log's absent keys from being cached.
- **Tests.** `TestDiscardedValueDoesNotReachChangeFile`, `TestSnapshotLoadsNoDiscardedEntry` and `TestDiscardDoesNotApplyToNextLog` in `internal/cache`.
- **Cost.** One comparison per install and discarded family. A file that the earlier release wrote with such a row cannot be recognized; the family's next gap removes the row.
