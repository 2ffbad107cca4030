# The disk of a PostgreSQL origin

The store kept the last value of every key that had changed since its family's last gap, on every replica. Pruning removed only tombstones and ended generations.
A repricing or backfill thus copied the table to the origin. 50,000 changed rows of 2,000 bytes took 103.5 MB (`TestValueLimitBoundsTheDisk`, with the limit raised).

| Option | Result |
| --- | --- |
| Remove old rows, and give a key without one the version of the horizon | Not built. Its version would rise without a record, so one node would answer below another for as long as it cached the key, and a client's floor or `If-Match` would fail there. |
| The same, with a record at the next miss, as for tombstones | Not built. A pruned key looks like one that never changed, so every miss and every row of `warm` would be a record, and would put its row back. |
| A gap when the store is too large | Not built. It bounds the disk wholly, and discards every cache to do so. |
| The pruner drops old values | Not built. It needs a scan of the store, and a new field in the commits that standbys follow. |
| **Each replica stores digests past a limit** | Chosen. The row keeps its index, so no version changes, and replicas need not agree on which values they have. |

With a limit of 8 MiB, the same rows take 18.0 MB: 15 MB of values from before the limit was seen, and about 55 bytes for each other key.
The disk still grows with the number of changed keys, up to the table's rows. That is the cost of a version for each key.

A row without a value existed already, for changes that carry none. The digest keeps two things that a plain one would have lost: an update of an unmapped column
gives no new version, and an export takes the value from its scan instead of reading the key again.

A read that found a value in the store used to send no query. With the value dropped before the read's marker, it returned "absent" at that version, in
`TestValueThatIsDroppedDuringAReadIsNotAbsent` without its guard. A read now queries if the value may be dropped, and fails if it was dropped unexpectedly.
