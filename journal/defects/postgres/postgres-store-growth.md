# The PostgreSQL origin's disk grew with every deleted key

**Found by** a model review of the project's history and documented limits.

**Symptom.** The store kept a row for each key that had ever changed, so a table with inserts and deletes grew it without bound. A gap of one family removed none of its rows either.

**Cause.** A tombstone is the only record of an absent key's version. Without it, the key would fall back to its generation's version.

**Fix.** A scan of the store, at most every 10 minutes and for at most a twentieth of the time, removes the rows of ended generations. If a family has over a million tombstones, and more than its table has rows,
the next scan saves a horizon and removes the tombstones before it. The next miss that finds a key of that family absent, without a row, writes a new tombstone. Its record tells every cache the new version.

- A query, scan page or export that began under another horizon is repeated, because the row that it saw may have been deleted and pruned since. A standby must have replayed past the horizon.
- A tombstone that may have overtaken a large transaction stays until that is applied.
- `warm` skips the family's keys with a NULL value, and exports leave it out of their existence filters.

**Rejected, not built.** A version floor for absent keys: the origin would answer a version that the caches never hear of, and a node would reject it as `MINVERSION`. A discard once the store is too large: it empties the cache at an arbitrary time.

**Tests.** `TestStoreDropsTheRowsOfDeletedKeys` was an expected failure that wanted the row gone at once; it now runs two scans, and checks versions through a restart, `warm` and an export. The other tests in `pruning_test.go`, and the mutants in `pruning.toml`, cover each condition above.

On real processes with 1.1M deleted keys, pruning began after 20 minutes, and the origin then restarted without a gap. The sampled keys were still cached, so that run showed no new version, and the disk's size was not measured.
A build that pruned every tombstone each 1.5 s passed 16 schedules of the model test on versions 14 and 18, once absent keys were exempt from the rule that an unchanged key keeps its version. With that rule, 2 of 4 schedules failed, as the design implies.

**Cost.** In a pruned family, the first miss of an absent key takes a second marker and a record, and no new filter answers it. The saved position has format 4 while a family is pruned, which earlier releases cannot open.
An export in progress postpones the next horizon.
