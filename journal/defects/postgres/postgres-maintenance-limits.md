# Limits that PostgreSQL's maintenance meets

**Found by** a model review of the documented limits. The first three were run on real processes with PostgreSQL 18.

| Lead | Result | Decision |
| --- | --- | --- |
| A family that needs a new stream waits after bulk writes | After 150 MB of WAL, a family with an attached partition was refused for 13.0 s, and no read of another family was. With `pg_log_standby_snapshot()` every 300 ms, the slot advanced sooner, and it took 1.2 s. | Unchanged. The wait is bounded and documented. That function needs version 16 and a superuser's grant. Creating a temporary logical slot logs the same record, but takes one of the server's slots. |
| The publication rejects the application's updates while a table has no primary key | Reproduced. Updates succeeded if the key was replaced in one transaction, or under `REPLICA IDENTITY FULL`. | Open, with the expected failure `TestPublicationRejectsNoUpdateWhileAPrimaryKeyIsReplaced`. PostgreSQL applies the rule to any publication of updates. The origin cannot alter the publication, and `FULL` multiplies the WAL and has rejections of its own. |
| Slots that a change of the shard count leaves keep WAL | An unused slot was invalidated at the first checkpoint past `max_slot_wal_keep_size`, which the set-up requires. | Unchanged. The procedure has a step that drops them, and the set-up cannot tell them from a stopped fleet's. |
| `pg_upgrade` empties the caches | Not run. | Unchanged. The origin continues a history only if a stream repeats its last transaction, and an upgrade keeps no WAL. |

## No replica identity accepts every migration

The set-up leaves the default identity if the primary key has the key columns. Each alternative was tried in SQL on a published table of PostgreSQL 18, and the first three columns on 14 too.
A cell is the result of an `UPDATE` after the migration.

| Identity | The primary key is dropped | The key column is replaced, in one transaction | A generated column is added | Another publication has a column list |
| --- | --- | --- | --- | --- |
| Default | Rejected | Accepted | Accepted | Accepted |
| The primary key's index | Rejected | Rejected | Accepted | Accepted |
| A second unique index | Accepted | Rejected | Accepted | Accepted |
| `FULL` | Accepted | Accepted | Rejected on 18. `publish_generated_columns` helps only a stored one. | Rejected |

The default's rejections end with the migration, and the others' last until someone changes the identity. `FULL` also raised the WAL of 100 updates beside TOAST values from 20 kB to 10 MB.

The origin cannot prevent the rejection, which begins with the migration's commit. An event trigger could change the identity within that transaction, but needs a superuser, and Lodestar promises to need neither a trigger nor one.
