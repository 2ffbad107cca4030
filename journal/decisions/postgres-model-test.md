# A model-based test of the PostgreSQL origin

Random process faults gave no wrong answer in 16.8M operations, yet every audit found one behind an ordinary operator's action. The existing
checker could not have seen those: it knows only the writes that its own workload made, not what DDL or a restore does to a row.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| The oracle | A model of each statement in Go; an audit trigger; `SELECT *` | `SELECT *`, before each transaction and again just before its `COMMIT`. A Go model would repeat the origin's assumptions. A trigger misses DDL, and changes the table under test. With samples, a new action is one line of SQL. |
| The subject | The origin's package; the executable | The executable, so that the same test runs against 17bbe9b. |
| The plan | A flat list of faults and repairs; a tree | A tree: a fault contains the steps that run while it lasts. Most known faults need two or three actions to overlap. Half of the nested steps come from a list of related actions, and the rest from all. |
| When to check | At the end; after each top-level step | After each. Any later gap would hide a wrong entry, and the failed step is nearly the reduced case. |

Background writes stay on 14 of the 96 rows for the same reason: they would overwrite a missed change. 72 rows are first read during a step, so
that fills race with it.

A schedule cost 6.5 s of CPU against 17bbe9b: 49% PostgreSQL, 28% Lodestar, 18% the test. Servers are copied from a stopped template, and
the fleet has four processes.

## What it finds in 17bbe9b

With the test at ea224bd, `-first-release -versions 14,15,16,17,18` and the drawn plans of seeds 1 to 100, 19 schedules failed. A plan in the last
column was run with the test at ce63358 on version 16.

| Fault | Drawn plans: seeds | Short plan: failed seeds |
| --- | --- | --- |
| A switchover with the former primary alive: old rows, and writes acknowledged there | 27, 39, 45, 75, 78, 84, 100 | |
| An unlogged table or partition | 55 | |
| A commit served while it waits for the synchronous standby | 22, 29 | `stop-standby/1(fail-over/1) stop-standby/2(change/1 fail-over/1)`: 3 of seeds 1 to 3 |
| A write acknowledged after its wait was cancelled | 90 | |
| An export from a standby with the lost history | none; seed 65 of an earlier grammar | `restore-before/1(export-standby/1) restore-before/2(export-standby/2)`: 1, 4 and 5 of seeds 1 to 6 |
| A partition attached for milliseconds | none | `attach-partition-briefly/1 attach-partition-briefly/2`: 2 of seeds 1 and 2 |
| An unmapped family answered as absent | 10, 32, 41, 53, 60, 62, 92 | |
| A virtual generated column that set-up cannot repair | 4 | |

Faults were attributed from the failed step and its message. The brief attachment was rare because half of the partition actions met a plain table;
one table is now always partitioned. The standby export was rare because the restored primary overtook the standby before the origin had recovered.

## False alarms

- An acknowledged write to an unlogged table was lost in a crash. PostgreSQL loses its own commits there too.
- The oracle put the key into a JSON value whose `columns` do not list it.
- A write through Lodestar was served, and a crash erased it before the next sample. That was 4 of 80 schedules. Its effect is now allowed until that sample.
- Seed 6: a cancelled wait made a write visible while a blocked commit prevented samples. One is now taken before each crash.
- Seeds 53 and 80: a row was deleted while the checked column had another name. Seed 406: a switchover emptied an unlogged table.
- Seed 126: the origin read half of the config file. Seed 830: a copy of a view, without a key, replaced the table.
- Seed 783: the test hung when it rewrote the catalogs while the standby was down, probably because that blocks its own new connections.

Seeds 111, 147 and 277 showed that a new column discards the cached absences of a family with `columns = ["*"]`. It changes every other value of that
family, so this was accepted, and the isolation check now exempts that case.

## The rewritten origin

Reading its source suggested one case that no action reached, because a blocked commit held up all later ones on its table. `ALTER PUBLICATION` or
`ALTER TYPE` can wait for the standby, invisible, while a later update commits locally and is decoded under it. The origin was fixed before the
case was run, and `overtake-commit` now draws it.

Seeds 1 to 1,000 then ran on versions 14 to 18, on overloaded cores, while the origin and the test moved from ce63358 to 69d82b0. None showed a
wrong answer or a lost write. They found three outages:

| Seeds | Fault | Fix |
| --- | --- | --- |
| 108 | A restored slot became consistent only after the first two markers, and no third was ever sent. Reads were refused, with no log line. | 366f3a9 |
| 489, 492, 540, 542 | A probe connection started every 100 ms however many were outstanding. On a starved server up to 238 were abandoned, and fills failed for 90 s. | f160f68. Seeds 451 to 550 then passed, but the machine's load was not controlled, so the cause rests on the server's log. |
| 645 | The origin ignored SIGTERM while a write waited for a missing standby. | 69d82b0 |

In all, 988 seeds passed, counting the second run of 451 to 550. The runs checked 11389 steps, 22.0M fresh reads and 76165 acknowledged writes. No single commit has run all 1,000.

## Fleets, scans and availability

The first model allowed every fault outside a table to discard all entries, so it could not tell whether a switchover kept the cache. An action now has a scope for outages, under which a row with
the same `xmin` must keep its versions. Only 1 of the first 28 schedules read one table during a fault of the other, because nested steps nearly always touched both; two thirds of such plans now stay on one table.

Mutants show that the new checks can fail. Each ran a short plan of the relevant actions on seeds 1 to 6, of which only some have gateways, regions or shards.

| Mutant | Failed seeds |
| --- | --- |
| A marker lists no lagging family; an overtaken change is applied | 3; 4 |
| A gateway answers `STRICT` from a copy; keeps a copy after a write | 4; 3 |
| A gateway uses no other region; needs every shard | 3; 2 |
| The slot has no `FAILOVER`; every reconnection is a gap; a gap discards every family | 6; 6; 5 |
| A scan drops rows; ignores the store's changed row | 6; 6 |
| A miss does not expedite its key; a scanned chunk is not fenced; commits do not reach the scanner | 0; 0; 0. Their windows last milliseconds at this size. Each has a test of its own. |

The extended model then ran over 200 schedules on versions 14 to 18, with no wrong answer. `-forbid-refusals` failed 4 of 25. In seeds 110 and 114 a healthy table's miss was refused with the other table's error, because
the origin's refusals drained a node's one miss limit. Each family now has its own limit for those, and both seeds pass. In seeds 111 and 123 a read was refused for want of a head about 1 s after a commit of 30,000 changes, on saturated cores. That was not investigated.
