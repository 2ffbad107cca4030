# Bulk changes refuse other families (open)

**Found by** the [shop trial](shop-trial.md), and a model review of the documented limits.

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

**Rejected, not built.**

- Proving a head from snapshots while only the origin's markers commit. It ends at the first other commit, which a busy database always has, and at the bulk statement's own.
- Turning streaming off. That moves the same delay to after the commit.
- Answering misses from queries alone. Their versions would be unknown, and cached keys would still be refused.

**Test.** `TestBulkUpdateAboveTheStreamRateDelaysNoOtherFamily` is an expected failure.
