# Final check: stored data, upgrades, earlier defects and new seeds

A model tester that wrote none of the code ran these from 01360d64 to e38d03e0. The machine's 32 cores were shared, with load averages of 90 to 560, and its host withheld up to 46% of their time.
No run returned a wrong value or lost an acknowledged write.

## Findings

| Found by | Finding | State |
| --- | --- | --- |
| Chaos, PostgreSQL, 90732 | [A restarted log replica trimmed records that only one origin replica had.](log/restart-forgot-silent-standbys.md) | Fixed |
| Simulation, 48000473 | The audits exceed a budget that a failover has put back; see below. | **Open** |
| Chaos, PostgreSQL, 90732 and 90721 | The plan [lost a witness](../decisions/chaos.md#a-schedule-that-stops-the-log), and [its load exceeded its budget](../decisions/chaos.md#a-load-that-exceeded-its-budget). | Fixed; both seeds pass |
| Chaos, PostgreSQL, 420003 | `verify --postgres --shards` ended at its start, because it set up no shard's publication. | Fixed |
| Chaos, 410007 and 410011 | `wait_warm` required a partition of a joined node, in a shard of two partitions and three nodes. It now counts the joined nodes. | Fixed |
| Rolling upgrade | The manual said that adding origin replicas refuses no write. That restart of the origin took 0.61 s instead of 0.32 s, and writes wait for 0.8 s. | Corrected in the manual |

`lodestar simulate --seed 48000473 --database --origin-replicas` at 13db9083 reports 31 reads in a second against a budget of 3. The database's stream is stalled, so the log never commits a raise to 60, which the active replica
applies at once, nor the return to 3. The replica is killed 12 ms after that return. Its successor knows only 3, and its audit dates that from its takeover, 0.3 s later, before it has read anything. All 31 reads were made under 60.
By the manual, a lower budget is in force only a second after the predecessor has stopped reading, so the audit's date is wrong and the reads are not. A successor could date its first entry by that rule, or a raise could wait for the log. Neither was built.

## Stored data

Each release's own executable created a fleet of three regions, took 3,000 to 4,200 acknowledged writes and deletions of up to 40 kB, made an export halfway, and changed its budget. It was then stopped, or every process was killed under load.
PostgreSQL 18 also had writes in SQL, some while the fleet was down, and a partitioned table with an enum. 01360d64 opened three copies: whole, without the nodes' directories, and with the export in their place.
Every key's value and version was read in each region, and a new write's version and the budget were checked.

| Release | Simulated origin | PostgreSQL |
| --- | --- | --- |
| 17bbe9b | Stopped, killed | Stopped, killed |
| 1b1f8b8, 774188c, 5d96ac2b | Stopped, killed, two shards | Stopped, killed, two shards |

All 22 fleets opened whole. The PostgreSQL fleets of 17bbe9b and 1b1f8b8 discarded their families, as documented, and had SQL's values at no lower versions. The others met no gap, and their whole copies read at most a tenth of their keys from the origin.
Four PostgreSQL cases were repeated: two exceeded the script's 400 s on starved cores, and the next two could not start their server.

## Rolling upgrades

| From | Test | Result |
| --- | --- | --- |
| 774188c | `internal/verify/upgrade` to e4dfd266, in both orders, with that release's Go client and today's | 8.2M reads and 34,000 writes; none failed |
| 5d96ac2b | The same, four runs | No read failed, and no promise broke. **Three runs failed** with 1 to 71 refused writes, all while the single origin restarted, on 4 to 6 contended cores. The fourth, to e38d03e0 on 8 quieter cores, had none in 7.9M reads and 33,000 writes. |
| Both | PostgreSQL with a listed standby, both orders, under writes in SQL and through Lodestar; then the standby is promoted | 5,179 `STRICT` reads were current, 300 unchanged keys kept their versions, and the new primary had every acknowledged write. Requests were refused or unknown during restarts. |

## Reproductions of earlier defects

Of the 122 scripts, which are kept outside the repository, none showed its defect. 114 passed unchanged. Four of those needed a second run: two met a port that the tester had taken, and `lagging_replica_reports_ready` and `expired_read_backlog` missed their set-up on starved cores.

| Script | Change |
| --- | --- |
| `standby_return_deadlock` | The set-up refuses an unlisted standby. It passes with the standby in `url` under the default `failover`, as unpromotable, and under `fenced`. On 1b1f8b8 it shows the defect. |
| `known_02_standby_export_after_restore` | The standby is unpromotable, and the restored primary is confirmed. |
| `known_03_moved_endpoint` | The standby is unpromotable, so only the check of the address guards the move. |
| `known_09_versions_fall_after_create_log` | `create-log` gets `--budget` and `--adopt-slot`, and no floor. |
| `budget_lost_with_origin_directory` | `--adopt-slot`, and `--budget` only after `create-log` has refused to run without it. An earlier change always passed it, and so could not fail. |
| `interrupted_preload_is_skipped` | The export's `application_name` has a suffix. |
| `native_read_of_other_key`, `idle_connections_block_writes` | Ported to the frames of native version 2. Both show their defects on 1b1f8b8. An earlier change only offered that version, and gave no result. |

## New seeds

| Test | Seeds | Result |
| --- | --- | --- |
| Simulation | 4,736, from 41000001, 42000001 and so on to 50000001, and 50732990; 1,986 had origin replicas | One failure, above |
| PostgreSQL model, on 15 and 18 | 42, from 420001, 430001 and 50732990 | All passed |
| The same with origin replicas | 33, from 410001, 440001 and 50732990 | All passed, five of them at a second run |
| Chaos of 30 s at half the load, simulated origin | 16, from 410001 and 50732990 | All passed, two of them after the fix of `wait_warm` |
| The same on PostgreSQL 15 and 18 | 17, from 420001 and 50732991 | All passed, four of them after the fix for shards |

Half of the chaos seeds had origin replicas, and a quarter shards. The replica schedules 410001, 410003, 410005 and 410012 first missed their recovery in the same 90 s, while syncs took 250 to 860 ms at a load average above 500.
That the machine caused it is inferred from this coincidence. In 50732990, and in one chaos run, the tester's shell sent SIGHUP to a paused process.

**Batches.** The model wrote one row at a time, so it never reached a batch. `-pipelined-writes` now adds pipelines. Its first form had four writes, and passed 20 schedules without one batch, because a batch needs eight; the count of rows with a common `xmin` showed that.
With up to 24, the 40 schedules from 430001 and 440001 had 14,345 rows in shared transactions, among 103,186 acknowledged writes. CI does not set the flag, so its schedules are unchanged.

**After these fixes,** b890825c passed the rolling upgrade from 774188c and, from seed 50748180, 350 simulations, three model schedules with pipelines, and one chaos run on each origin.
