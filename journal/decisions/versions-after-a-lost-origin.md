# Versions after a lost origin disk

A PostgreSQL origin keeps its version counter on its own disk. When that disk and the log are both gone, `create-log` must choose a start above
every version that a client has seen. It used the wall clock in microseconds. A second recovery with a clock 5 minutes behind gave lower versions.

| Source of the start | Survives a wrong clock | Survives a restored database | Result |
| --- | --- | --- | --- |
| The local clock | no | yes | The fault. |
| The database server's clock | no | yes | Moves the fault to another machine. |
| A multiple of the WAL position | yes | no | A site that loses both disks restores the database too, so this fails in the likeliest case. |
| A counter in the database, plus a fixed step | yes | only if the backup has the last record | Repeating a recovery from one backup repeats the start. |
| The greater of that counter and the clock, shifted by the number of records | yes | yes, if at most the last record is erased | Chosen. |

The others were rejected by these counterexamples and not built. Each of the two terms has a mutant that removes it.

The record is a large object. The origin's role may own no table, schema or publication, and a replication slot's name reaches neither a standby
nor a backup.

The step is 2^46 versions, which is 14 years at the reference rate. With a right clock each recovery adds twice that, so versions stay below 2^53,
JavaScript's largest exact integer, for about 50 recoveries.

Not covered: a wrong clock together with an erased record, and a restore that erases two records. `vacuumlo` and a change of the origin's role
also hide the records.
