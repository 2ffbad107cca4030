# Following PostgreSQL

## The problem

Applications keep writing plain SQL, so the origin no longer sees each write, assigns its version at commit, or knows when it has seen everything.
A commit can be decoded before queries see it (while it waits for a synchronous standby), or be visible before it is flushed and decodable. Tests
reproduce both. Some changes are never decoded: DDL, a recreated slot, a restore.

## Choices

Only the chosen options were built. The others were rejected on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Versions | A version column and tombstones need triggers. LSNs give no version to a row that a query returns. | The origin's own store numbers decoded changes. Unchanged keys share a base version. |
| A read's evidence | Comparing `pg_current_snapshot()` with decoded transaction IDs, and retrying | Query, wait for a marker, and prefer the store's row. It needs no IDs, and costs a marker's latency: about 10 ms. |
| Decoding lag in proofs | A heartbeat record with a timestamp compares two clocks. | The replica asks the origin for progress after each head query, beside its ReadIndex round. The log's ID carries the requirement, so no setting can omit it. |
| Detecting a restore | The system identifier and the WAL's end miss a restored server that has since written past the old position. | The stream must start with the last applied transaction: the same LSN and commit time. |
| A gap | A new log ID needs an operator. | One record per slot discards the partitions, in one commit. |
| DDL | Event triggers need a superuser. | Each marker carries a hash of the catalogs. |

The price of the third choice: without the database or the origin, even hits are refused after 1.9 s. The simulated origin has no such dependence.

## Numbers

On 10 busy cores, with the server beside the fleet (`docs/reference/performance.md` has the table):

- The server's highest rate of one-row transactions was 11,000/s, with a median lag of 12 ms. At 100,000 rows/s in transactions of 100 it was 14 ms.
- A transaction of 1M rows takes 8.4 s after its commit, at 10 µs of the origin's CPU per row. Its stages run in series: decode and spill, then scan and
  commit. See [below](#large-transactions).
- The server's statement log shows at most 200 keys in any second at a budget of 200, while admission and the origin are paused and killed. Without the
  origin's own permits, or without the wait of a new session, the in-process test exceeds its budget.
- pgx's `pgconn` and `pglogrepl` added 3.7 MiB to the executable (26.2 to 29.8 MiB), which every cache node reserves.

## Wrong guesses

- **A test that proved nothing.** It kept a transaction open to show that `TRUNCATE` does not wait for it, and passed although the code waited. The
  garbage collector had closed the unreferenced connection. A truncation also replaces the table's file, which counted as a schema change. The hash now
  has a part for definitions and a part for files, and only the first needs the wait.
- **Splitting any transaction across local commits** would, after a crash, publish one write twice. Only a transaction that has spilled is split now.
- **"An index exists" and column names were thought enough for the hash.** An independent test dropped the unique index, inserted and deleted a
  duplicate, and restored the index in one transaction; the key stayed absent. Swapping two columns' names and back left a stale value. The hash now
  has the constraint's OID and the enum labels' `xmin`, and the decoder checks each column's position.
- **Up to 256 undecoded markers** made a backlog sustain itself. Each marker after a change costs the origin a sync, so with syncs slower than the
  10 ms between markers the queue stayed full, and every marker took over 2 s. On overloaded cores a random-fault run had no ready node for three minutes.
  Two markers may now wait, so their rate follows the disk. A test with 50 ms syncs covers it.
- **One connection for writes** keeps their order, but 200 writes of locked rows delayed all others by 100 ms each. A key is now refused for 1 s after a
  lock timeout, and a group's waits are bounded together. A slow commit of another transaction on a hot row still costs refusals: on overloaded cores
  the full `baseline` acknowledged 99.53% of its writes, against 100% on an idle machine. Several connections, divided by key, are the next thing to try.
- **`ALTER PUBLICATION ... ADD TABLE` does not wait for open transactions**, and their earlier changes are never decoded. After any gap but a truncation
  or rewrite, decoding therefore starts only when they have ended.

The seeded simulation does not include this origin, so discard records and progress queries have unit tests, mutants and real-server tests only.

## The random-fault test measured speed

`TestScenariosOnPostgres/chaos` did not finish on two cores, idle or not. Its seed draws values of 4 to 32 KB, which at 600 writes/s is about 18 MB/s of WAL, more than
those cores decode. Nodes then refuse for ever, as they must, so the test was a throughput test in disguise. The first replacement offered an eighth of the load throughout, and an
independent check rejected it, because fewer writes raced each fault. At the small size it now keeps the full load during the faults, and lowers it only for the recovery checks, as
that check proposed. 

A second check found that form weaker too. The checker and the faults were the same, but recovery is when cold nodes refill and the decoder catches up. An eighth of the load is
under 500 reads/s, below every drawn budget, so the budget could not be exceeded then, and an eighth of the writes raced each catch-up. Nothing showed recovery under load.
The original test is back. On two cores it took 171 s with the earlier decoder (its step timeout is 180 s), and 31-47 s in five runs with the present one.

Once at most two markers could be undecoded, the mutant that skips the wait for decoding survived one of two runs, because its test depended on timing. It now has a deterministic test.

## Large transactions

All figures are from four cores of a virtual machine at a load average of 35 to 90, so ranges are wide.

**The roofline is the server.** `pg_recvlogical` to `/dev/null`, PostgreSQL 15.18, two runs each:

| Transaction | The `UPDATE` | Protocol 1 | Streamed | Streamed, binary |
| --- | ---: | ---: | ---: | ---: |
| 1M rows of 32 bytes | 4.2 s | 6.9, 7.6 s | 4.5, 6.3 s | 4.3, 4.6 s |
| 4,096 values of 32 KiB | 0.9 s | 1.3, 1.8 s | 0.6, 0.8 s | 0.4, 0.4 s |

The origin took 7.0 s and 2.3 s, so the guess that its stages were the cause was wrong: no work on the origin could have ended the refusals. The walsender makes one
`send` per row, and under protocol 1 first writes the transaction to disk and reads it back. Only starting before the commit helps.

| Change | Result |
| --- | --- |
| Protocol 2 in blocks of 4 MB; a row parser without copies; old values compared as text; no compression of spills | 1M rows: longest lag 7.0 s (6.6-7.2) to 1.2 s (1.0-4.8), CPU per row 7.2 to 5.6 µs. Large values: 2.3 to 1.2 s. These were not timed apart. |
| Spilling beside the decoder, whose 80 ms sorts blocked the walsender | Within the noise: 1.6 s (1.5-6.5) against 1.7 s (1.0-7.7). Kept, since the walsender is the bottleneck. |
| Sleeping 200 µs after a short read, since `read` is 38% of the origin's CPU | Worse: 8.9 s (6.2-13.5), and no less CPU. Removed. |
| Binary tuples | Not built. They apply to all columns at once, so the origin would have to print every type. |

In the final comparison, cached reads were refused for 6.3 s (6.1-6.4) before and 0.4 s (0.1-0.7) after. At 100,000 rows/s, CPU per row fell from 9.1 to 7.3 µs.
What remains is the walsender, at 75-90% of a core and about as fast as the `UPDATE`, and about 1 s per million rows to apply the commit.
For large values, the profile is 47% system calls, mostly Pebble's writes, 17% copying and 12% hex decoding.

**Stream Abort is not reliable.** The plan was to drop a subtransaction's changes at its Stream Abort, as PostgreSQL's own subscriber does. But `reorderbuffer.c` marks a
subtransaction as streamed only if it has changes in memory, which is not so after it was read back from a spill file. On 15.18, 50,000 rolled-back rows arrived without an abort.
A reconnect during the transaction causes that. The origin asks `pg_xact_status` instead.

A streamed commit is sent even without a published change, and would be omitted after a reconnect, which would look like a restore. Only markers and transactions with a change are now positions.

## Why a gap emptied every family

Gaps [have since become per family](postgres-evidence.md).

The origin cannot invalidate a truncated table key by key, because it knows only the keys that changed. The nodes would have to do it. But a partition holds all families, and the unit of
coverage is the partition: its epoch, floor, filter, snapshot and transfer. A discard of one family needs a scan of every partition before the next proof, or a version floor per family
in the read path, in each snapshot and transfer, and in each fence. That changes I3, I4, I7 and three formats, in code that the simulation does not yet cover. It was not attempted.
A fleet per group of tables, each with its own `slot`, confines a gap today.
