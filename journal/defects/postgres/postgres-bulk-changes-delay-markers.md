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
