# A shop through migrations, a repricing, a new table and a switchover

The shop was first set up from the README and `docs/` alone, without a superuser: 500,000 products, 2M prices and 1M stock rows on PostgreSQL 18 with a standby, and redis-py at a
gateway. `TestShop` then automated it. No run had a wrong answer.

## What failed a new user

| Step | Fault | Change |
| --- | --- | --- |
| Set-up | The manual showed only a superuser. `--apply` stopped at `ALTER SYSTEM` without saying that the rest was applied. | A section, and the message |
| Standby | The manual named one of its four settings, and no way to see that the slot was copied. | A section |
| `reload` after an edit of the wrong file | It reported success. | It prints the file and its families |
| `reload` after bulk writes | The new stream reread WAL for 1.3 s, and other families lost 110 misses. | See [postgres-isolation.md](postgres-isolation.md). The new family now takes up to 40 s to become readable. |
| `[shards.origin]` in each of two shards | Refused as a repeated setting. | Fixed |
| A new label in the currency enum | Every price is discarded. | None. It is documented. |

## The repricing

Proofs per family kept the other families readable after the commit. They were still refused for 11 s before it, because the WAL sender fell behind the `UPDATE`.

Two things changed in the test after it first failed. Each family got its own readers, with 20 pages/s of 15 products instead of 100 of 3: that offers the same keys per second, and a synchronous
reader could not make 100 round trips with misses. And the database moved from a Unix socket to TCP, because the socket's buffer left the WAL sender blocked 40% of the time, and no managed service is reached that way.

Reads of products and stock lost during the repricing, with a warm fleet. The database, 12 of Lodestar's processes and 12 readers share the cores, on a busy 32-core machine.

| Cores | Connection | Lost in each run |
| --- | --- | --- |
| 3 | Unix socket | 39,454; 54,223 |
| 3 | TCP | 29,540 |
| 3 | TCP, one pause of 20 ms in each streamed block | 15,459 |
| 3 | TCP, `coalescingConn` | 23,164 |
| 9 | TCP | 38,153; 24,726; 31,141 |
| 9 | TCP, `coalescingConn`, alternating with the last two above | 0; 0; 22,231 |

The guess that more cores would end it was wrong. An origin that keeps up makes the WAL sender send each row as its own segment, and a starved one had been merging them by accident.
A reader that only discarded the stream's first 70 MB measured that, as the WAL sender's CPU time:

| Reader | Seconds |
| --- | --- |
| Reads at once | 9.3 to 11.0 |
| Sleeps 1 ms after each short read | 7.9, 8.8 |
| Sleeps 20 ms after each short read | 3.8, 3.9, but 16 s elapsed, because it slept before the sender's queue was empty |
| Sleeps 20 ms after 8 short reads in a row | 2.7, 3.5 |
| The same, at most once per 512 KiB, which bounds the loss on a path with small buffers. **Chosen.** | 3.4 to 4.5 |
| The same with a fixed receive buffer of 128 KiB or 8 MiB | 3.3 to 4.6 |

The last row refutes the first explanation, a full receive window. It also rules the buffer's size out as the cause of the run that lost 22,231, which is unexplained. The margin is small: the merged stream
costs about 7 s against 7 to 9 s for the `UPDATE`. Only loopback was measured. With one region on three cores the pause showed no gain: cached products lost 0, 1,314 and 0 reads without it, and 245 and 0 with it.
Misses of other families were lost in each of those runs, since they wait only 1 s for a marker.

Two further runs with cold prices failed the check that an unchanged key keeps its version. Judging by the source, a miss during the backlog applies its key's change again if the backlog already has. The value was the same.

On nine cores no other step lost a read of an unaffected family, and none of those reads took over 250 ms. The switchover took 0.9 to 1.6 s, and lost no read at all.

## The status on that fleet

| Fault | It showed | Now |
| --- | --- | --- |
| No `UPDATE` privilege | `OK`, "Writes: none" | "Most writes get ERR replies" |
| A renamed price column | Warm 100%, with 43% of the keys; "The most frequent refusal is other" | No figure; the table's fault comes first |
| The database is down | Its error fourth and twice, in a headline that filled a phone's screen. Every gateway failed `/readyz` and blamed its token, although marked-stale replies worked. | First and once. Gateways stay in rotation. |
| A region's nodes are dead | That region had no reads, and writes through gateways were not in the rate. | Each region shows its gateways' shares. The plots still count only nodes. |

A review then found a cause of the second version: a miss applied a change again that the backlog had already applied. `TestFillDoesNotRepeatAChangeOfTheBacklog` covers the fix.
