# Positive evidence in the PostgreSQL origin

## The problem

A third audit found eleven more wrong answers or lost writes. Each came from an ordinary action: a switchover with the old primary alive, an
unlogged partition, a commit that waited for a standby, a cancelled wait, a restore, a crash during an export. The origin listed the dangerous
cases and trusted the rest. Each became a test, which failed on the earlier code (PostgreSQL 16.1, and 15 for the collation).

`docs/concepts/guarantees.md` has the facts that an answer now needs. Only the chosen options were built. The others were rejected on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Is this the primary? | A new connection per marker is 100 forks a second. One per second adds a second to the 2 s bound. | A connection that began at most 100 ms before the request. That spends the drift margin, so the operator's fence must lead by 100 ms. |
| Is it the same server? | The postmaster's start time survives a crash of a backend. | An advisory lock of the marker's connection, which also names the database. |
| A commit that is decoded but invisible | Waiting for it stops all reads during a standby's outage. Publishing it serves a value that a failover erases. | Later commits overtake it. It holds its rows' locks, so each key stays in order. The cursor lists the commits that were passed. |
| Durable writes | An asynchronous write and then a synchronous marker shows the write before a standby has it. `pg_stat_replication` needs another privilege. | With standbys, each write waits itself, and any warning at its commit makes it `UNKNOWN`. Markers wait for none. |
| Which DDL is a gap? | A list of catalog fields, which lacked `relpersistence`. Every row's `xmin`, which makes `GRANT` a gap. | A stamp of `xmin`s says whether to look. Whole rows are then compared, without the fields known to be harmless. |
| Which column has this name? | Name and index, which a drop and a swap defeat together. | Either no mapped column's catalog row changed, or no column before one did. |
| A new partition | Scanning it spends the budget. | `ATTACH` rewrites the columns' catalog rows and `PARTITION OF` does not, so their `xmin` and `cmin` show that it began empty. |
| A standby's history | LSNs, which a restored primary overtakes. | The time of its last replayed commit is that of one of the origin's markers. |
| One family's gap | Recording every key that was served, to invalidate each. | The discard record names the family, and nodes scan their entries. An earlier release ignores the name and discards everything, which is safe. |

## Numbers

`go run ./bench postgres --repeats 1 --postgres-duration 2s --postgres-rates 100000` on an idle 32-core AMD EPYC, PostgreSQL 15, three alternating
runs of 69c906f and c1a9431: median (range). The changes were not timed apart.

| Load | Before | After |
| --- | ---: | ---: |
| One-row transactions: median lag, ms | 8.4 (8.2-19.8) | 7.6 (7.2-12.3) |
| 100,000 rows/s: origin CPU per row, µs | 8.6 (8.4-8.8) | 7.7 (7.6-8.5) |
| 1M rows in one transaction: longest lag, ms | 2,512 (2,382-2,692) | 1,306 (1,303-1,648) |
| The same: cached reads refused, ms | 589 (157-780) | 0 |
| Writes through Lodestar, per second | 9,907 (9,718-10,447) | 7,665 (7,549-7,933) |

The large transaction probably gains from the default replica identity, which sends no old rows. Writes lost 23%, when each called
`set_config` and had a subquery. They now call it only if there are synchronous standbys, and lose 17%: 9,444/s (8,993-9,698) at 6100340 against
11,426/s (10,983-12,877), with `--postgres-only Through --postgres-items 100000 --postgres-duration 3s`.

The rest is mostly the one server process that runs all writes. Under `pgbench` on busy cores, the earlier statements take 30 µs and today's 36 µs (best of eight).
The additions are the test for synchronous standbys, and the existence test and row count that tell `ERR` from `UNKNOWN`, so they stay. Two changes at the origin, in alternating runs:

| Change | Before, writes/s | After |
| --- | ---: | ---: |
| Cached SQL, and `lock_timeout` within the pipeline. The first cut the connection's idle time from 2.0 to 1.3 ms a group. | 10,391 (10,196-10,648) | 10,216 (9,964-10,448) |
| Reading results once per millisecond (67857a4, removed). It saved 16% of the origin's CPU. | 11,105 (9,848-11,451) | 11,096 (10,394-11,402) |

Neither raised the rate, which varies by 10% between machines. In four alternating runs, 69c906f has 12,663/s (12,056-13,050) and 674e9e7 has 11,383/s (9,165-11,529).

`BenchmarkObservation`, on four busy cores: reading one table's stamp takes 0.7 ms with 1 partition, 1.3 ms with 100 and 5.6 ms with 1,000.
Each marker does that for every table, and each query of rows for its own.

## Wrong guesses

- **Row locks were thought to make overtaking safe.** `ALTER PUBLICATION` and `ALTER TYPE` exclude no writer, and decoding follows them from their commit
  record on, while snapshots do not. A later visible update was then omitted. A replaced catalog row whose transaction has not aborted now blocks the family.
- **An old tuple of type `O` was thought complete.** pgoutput takes the type from the root's identity and the content from the partition's. NULL in an old tuple is now never evidence.
- **The first test of swapped names did not need the rule that it was written for.** Its mutant survived. The rule matters when the drop follows the write.

## What remained

[A later entry](postgres-isolation.md) covers all but the third.

- A commit of 2M rows still delays every family's proof, because a head covers all families. With `--postgres-only every --postgres-items 2000000`, another
  family was refused for 935 ms (410-937), against 726 ms (276-1,684) before. Ending that needs a way to suspend one family on each read path of the nodes.
- A row that PostgreSQL cannot decode is a gap of all families: the error names no table, and the rest of its transaction is lost too.
- With a synchronous standby, writes through Lodestar are limited to one per round trip. Several connections, divided by key, are the next thing to try.
- A node discards a family in one turn. At 15M entries on four busy cores, `BenchmarkDiscardFamily` takes 2.0 s (1.6-2.6) for a family without entries, and 3.9 s (3.0-4.0)
  for a third of them. Spreading the scan over turns would not keep the later partitions proved, since no proof may pass the discard before their scan. That needs a version floor per family on the hit path.
