# Bulk changes refuse other families (open)

**Found by** the [shop trial](../../decisions/shop-trial.md), and a model review of the documented limits.

**Symptom.** A bulk `UPDATE`, or one huge row, in a mapped table refuses every family once the stream is 2 s behind.

**Cause.** One WAL sender sends all mapped tables, and a marker follows whatever precedes it in the WAL. The origin has no other evidence about the other tables.

**Status.** A fix exists, a slot for each table. It is unbuilt: it neither failed nor is impossible.

**Measurement.** A stream of `pg_recvlogical` with a message every 50 ms measured what a slot for each table would gain. PostgreSQL 18 ran on three cores of a heavily loaded machine, once for each figure.

| Statement | Longest delay, with the table in the publication | Without it |
| --- | --- | --- |
| None | 0.01 s | 0.01 s |
| `UPDATE` of 2M narrow rows | 1.4 s | 0.08 s |
| `INSERT` of 3M narrow rows | 7.6 s | 0.2 s |
| One row with 400 MB of `bytea` | 9.4 s | 1.5 s |

So a slot and a publication for each table would keep these cases within the bound. That was not built. It needs a cursor, a backlog and markers for each stream, a migration of existing publications, and slots and WAL senders
beyond PostgreSQL's default of 10 for a larger schema, and the server would decode all of its WAL once for each table.

**The stream's limit is PostgreSQL's WAL sender.** `pg_recvlogical`, writing to `/dev/null` with the origin's options, alternated with a fleet of one node, three times each. PostgreSQL 18 and both ran on
three cores of a busy machine, over loopback TCP. Every 50 ms a query compared `sent_lsn` with the WAL's position, and sampled the sender's wait event. Medians (ranges), in seconds:

| Statement | Consumer | The statement | Until its commit was sent | The sender's CPU time | Longest lag |
| --- | --- | ---: | ---: | ---: | ---: |
| `UPDATE` of 2M narrow rows | `pg_recvlogical` | 7.0 (6.4-7.7) | 17.7 (17.4-17.9) | 17.4 (16.4-17.4) | 10.8 (9.6-11.3) |
| | Lodestar | 7.1 (7.0-7.4) | 9.8 (9.7-9.8) | 8.8 (8.7-8.9) | 2.7 (2.4-2.7) |
| `INSERT` of 3M | `pg_recvlogical` | 4.8 (4.6-5.4) | 25.6 (24.7-25.9) | 25.1 (24.3-25.3) | 20.9 (19.2-21.0) |
| | Lodestar | 5.0 (4.8-5.5) | 11.6 (11.0-12.3) | 10.6 (10.3-11.3) | 6.5 (6.1-6.7) |

The sender waited for its consumer (`WalSenderWriteData`) in under 1% of the samples of every run, and used 90% of a core or more. It sends the origin 200,000 to 260,000 rows/s, and the statements write 280,000 and 600,000.
So no faster consumer of one stream removes the outage. The origin's advantage is presumably its pauses, which let the sender's kernel merge segments.
A cached key of the other table was refused in 58 to 62 reads at 50 ms for the `UPDATE`, and in 146 to 172 for the `INSERT`: 3 s and 8 s.

**Failed attempt: evidence that a table is unchanged.** A prototype kept the one stream and its stored position, and added a temporary slot and a publication for each table, which only showed
when that table last changed. While the main stream was behind, a head had the last applied marker's index, and listed as lagging each family whose table or catalog rows had changed since.
The figures are refused reads of another table's cached key, at 10 a second, in two runs on real processes with PostgreSQL 18 and three cores.

| Statement | The other table | Without the prototype | With it |
| --- | --- | --- | --- |
| None | Idle, or 10 updates a second | 0, 0 | 0, 0 |
| `UPDATE` of 10,000 rows of 100 kB | Idle | 9, 4 | 0, 0 |
| The same | 10 updates a second | 7, 6 | 9, 17 |
| One row of 400 MB | Idle | 41, 28 | 2, 56 |
| The same | 10 updates a second | 11, 26 | 31, 45 |

It helps only a table that nobody writes. It about doubled the WAL senders' CPU time, the others' outages became longer, and the session ended once, in the run with 56. It was dropped.
To help a written table, a second stream must apply changes, which needs the stored position for each stream that is described above.

**Rejected, not built.**

- Proving a head from snapshots while only the origin's markers commit. It ends at the first other commit, which a busy database always has, and at the bulk statement's own.
- Reading `pg_locks` or the statistics of tables. A transaction can lock, write and commit between two samples, and statistics arrive late.
- Turning streaming off. That moves the same delay to after the commit.
- Answering misses from queries alone. Their versions would be unknown, and cached keys would still be refused.

**Test.** `TestBulkUpdateAboveTheStreamRateDelaysNoOtherFamily` is an expected failure.
