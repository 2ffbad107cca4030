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

On 10 busy cores, with the server beside the fleet (`docs/performance.md` has the table):

- The server's highest rate of one-row transactions was 11,000/s, with a median lag of 12 ms. At 100,000 rows/s in transactions of 100 it was 14 ms.
- A transaction of 1M rows takes 8.4 s after its commit, at 10 µs of the origin's CPU per row. Its stages run in series: decode and spill, then scan and
  commit. It was not profiled further. Protocol version 2 would stream it before the commit, and remove the first stage from the outage.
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
that check proposed. Decoding of large values was not profiled.

Once at most two markers could be undecoded, the mutant that skips the wait for decoding survived one of two runs, because its test depended on timing. It now has a deterministic test.
