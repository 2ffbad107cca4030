# A discarded family refills itself

`VACUUM FULL` emptied a table's families in every region, and after any gap they refilled only as clients missed, until an operator ran `lodestar warm`.

## Which rewrites change no row

In PostgreSQL's source at REL_15_0 and REL_18_4, a table gets a new file from `finish_heap_swap` (`cluster.c`, and `ATRewriteTables`), from `ExecuteTruncateGuts`, and from `SET TABLESPACE`.

| Cause | Evidence for a table | For a partition |
| --- | --- | --- |
| `ALTER TABLE` computes new values | It updates that column's row in `pg_attribute` | The same |
| `ALTER TABLE` adds a column | `relnatts` rises, and stays if the column is dropped | The same |
| `TRUNCATE` | The stream sends it, also when it truncates a file of the same transaction in place | None: `pgoutput_truncate` skips a partition that is published through its root |
| `SET UNLOGGED`, writes, `SET LOGGED` | Rejected while the table is published, and the publication's row is compared | None: only the root is in the publication |

A table's new file is therefore accepted if no column was added, and no column's catalog row has changed. The stream reports a `TRUNCATE` before the marker that any read of the new file needs.
Queries still compare files strictly, because a standby can show a `TRUNCATE` that the primary does not show yet.

653e68e9 also accepted a rewrite that only adds a column, and gave a lasting wrong answer. If the new column's default calls a function that changes the table, the change goes
to the old file: the stream sends it, and PostgreSQL then loses it. Nothing tells that from an `UPDATE` after the `ALTER TABLE`, which stays.

Rejected on paper, as evidence for a partition:

| Option | Why not |
| --- | --- |
| `cmin` of the `pg_class` row, or `relfrozenxid` | They describe the last rewrite. `TRUNCATE` and then `VACUUM FULL`, between two markers, looks like `VACUUM FULL` alone. |
| An unchanged TOAST table | It excludes `ALTER TABLE`, which swaps by links, but not `TRUNCATE`. Not every table has one. |
| A row whose `xmin` predates the last marker | This is sound, since only `CLUSTER` copies tuple headers. It needs a grant on each partition or a read through the root, which waits for the lock on the next partition inside the applier, and an empty partition has no such row. |

The first version compared the tracker's last two descriptions, so a rewrite during a restart or failover was a gap. A hash among the stored row versions needs no new format.
`finish_heap_swap` also clears the defaults that `ADD COLUMN` left in `pg_attribute`, as a type change does. That first rewrite remains a gap.

## Who lists the keys

| Option | Result |
| --- | --- |
| The origin starts the scan of `lodestar warm` | Not built. It reads the whole table in key order, however little was cached, and the origin knows no read frequencies. The lease would have to survive a failover. |
| A list of hot keys on the heap | Not built. A node's 15M keys do not fit, so it would cover only the top. |
| **Placeholders in the store** | Chosen. The sweep replaces each value by an invalidated entry, which keeps the key and its frequency, and which every read path handled already. No message or file format changes. |

Each key is a fill of low priority. That class has the 5% share and the reserve of a scan's loan, and three regions share one permit through lookups and fill leases.
A discard of all families dropped whole partitions. It now hides them by the version floor too, which matters because a fleet with one family only has such discards.

## Repeated discards

The first rule lowered each frequency by one step per discard. It would not have ended, because other regions' lookups count as reads. The threshold now rises by one rank,
which is twice the reads, per discard. The fill's own lookups counted too: with 2,000 keys, of which 50 were read, the reads after each discard were

| | Origin reads |
| --- | --- |
| A refill counts as reads | 2,000 six times, 1,653, 870, 249, 73, 43, 21, 0 |
| It does not | 2,000 three times, then only the 50 |

## Pacing

Real processes on three cores of a machine with a load average of 100 to 190: PostgreSQL 18, three regions of one node, 40 ms between regions, a budget of 5,000 and 50,000 cached keys.
`ALTER TABLE ... TYPE ... USING` changed every value, while a client missed keys of another table. One run each. `VACUUM FULL` before it caused no gap.

| A window of fills that is halved by | Misses served | Refill | Rows read | Misses refused |
| --- | ---: | --- | ---: | ---: |
| A refusal, or a reply 50 ms slower than the fastest (b63f12cc) | 0 | 16.7 s | 50,000 | |
| The same | 2,200/s | 14,000 to 22,000 keys in 75 s, and unfinished after 4 minutes | | 0 |
| **A refusal alone** | 1,100/s | 52 s | about 50,000 | 0 |
| The same | 1,800/s | 53 s | about 52,000 | 0 |

The delay rule was meant to keep admission from ever refusing a refill. Its baseline is not the time of an origin read: admission answers at once from a result that it keeps for another region.
That probably made every real read look queued, and held the window at one; the cause was not isolated. The rule was removed, and 1 to 3% of the fetches now fail and are repeated.
After each finished refill, all 50,000 keys were hits with their new values in the region that was read. The slowest page of misses took 0.7 s during the last two, against 0.3 s in the 4 s before them.
