# Keeping one table's trouble with its families

Three events on one table refused or discarded every family: a transaction of 2M rows, the discard of a family, and a row that PostgreSQL cannot print.

## Large transactions

A head covered every family, so it waited until the whole transaction was in the log. Only the chosen options were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What do nodes learn? | A gap of the family refills it at the budget. Records that suspend and resume it would have to be in every snapshot and transfer. | The head lists the lagging families. It has no state, and an earlier release simply gets no such head. |
| Later changes of the same family | Holding them back needs memory in proportion to the delay, and holds the writes that share their group. | They overtake. A change from the backlog is dropped if its key has a record since the transaction entered it. |
| Two large transactions | First in, first out makes the older one's records look later than the newer one. | Last in, first out. |
| A crash meanwhile | A gap; a durable copy of the transaction. | The cursor keeps the transaction's first index, and the stream repeats it. |
| Misses of the lagging family | Waiting delays the other families in their batch. | The marker names the keys, whose changes are applied out of turn. |

`go run ./bench postgres --repeats 1 --postgres-only every --postgres-items 2000000`, idle 32-core AMD EPYC, three alternating runs of 21d266b and 7f8b1de:

| Median (range), ms | Before | After |
| --- | ---: | ---: |
| Another family refused | 366 (310-1,204) | 0 |
| The repriced family refused | not measured apart | 1,005 (872-1,029) |
| Longest lag of the repriced family | 2,032 (1,945-2,986) | 2,713 (2,600-2,767) |

The repriced family thus waits about 0.7 s longer. The markers between its groups and the smaller window to the log were not timed apart.
One transaction that inserted 10M rows in 68 s, on three busy cores, refused its own family through a gateway until 10.5 s after the commit. Another family was
refused only in the first 4 s, while the fleet was still starting. That is one run.

A hit takes 62-64 ns with the checks of this page and 60-68 ns without (100,000 keys, best of 200 passes, two runs each).

With every transaction of seven changes sent to the backlog and held there for 300 ms, 42 schedules of the model test on versions 14 to 18 had no wrong answer.
One of them ended early, because the shell that started it exited and its paused origin got SIGHUP.

### The WAL sender is the remaining limit

On three busy cores and loopback TCP, an `UPDATE` of 2M narrow rows took 6 to 9 s, and the WAL sender 8 s of CPU. 60% of that was system calls: a `send`
per row and a `recv` per WAL record. The other family was then refused for 0 to 6 s, mostly before the commit, which no change to the applier can prevent.

| Option | Result |
| --- | --- |
| Read the socket once per millisecond | The WAL sender took 11 and 12 s. Removed. |
| A marker every 100 ms while the server is behind | Kept. With two in flight, the time between them approached the lag, and was added to the age of proofs. Not timed apart. |
| A slot and a publication per table | Not built. It is the only option that removes the `send`s from the other families' path, but each slot still reads all of the WAL. |
| A new stream at once for a new table | It rereads the WAL from `restart_lsn`, for 1.3 s after a repricing, and all misses timed out. It now waits up to 40 s for the slot to advance. |

## Discarding a family

`BenchmarkDiscardFamily` at 15M entries, on busy cores: the scan took 2.0 to 3.9 s in one turn. A version floor per family, inside the store so that transfers and
snapshots obey it too, takes 0.1 ms. The floor alone left the entries in memory and in the status, so a sweep frees them in steps of 0.4 to 0.5 ms. The floor outlives the sweep,
because a snapshot can still be loading behind it. From the first discard on, a hit on an older entry of another family costs about 10 ns more.

## An unprintable row

The error names no table, and hides the rest of its transaction, so a gap of one table was not possible. Column lists need version 15, and make PostgreSQL
reject updates under `REPLICA IDENTITY FULL`. The binary format has no hex encoding, so it passes the row and yields every changed key. No gap is needed.

With 540 MB of `bytea` on three busy cores, all families were still refused for 4.0 s, while the server read the row twice and sent it. The origin peaked at 585 MiB.
