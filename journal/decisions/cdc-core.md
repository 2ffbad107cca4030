# A change-data-capture core behind a connector interface

## Problem

The PostgreSQL origin was one package of 8,953 lines. `session` and `applier` embedded `backend`, which pointed back to both, so it was one type in effect.
A second database would have had to repeat the whole argument for markers, generations, fills and permits. The package used goroutines and real timers,
so none of that argument ran in the seeded simulation, and origin failover built there could have been tested only against live servers.

## The boundary

The first sketch had the connector emit only visible commits, with an opaque cursor. Reading the code changed four things.

| Sketch | Built | Why |
| --- | --- | --- |
| The connector waits for visibility | The core does, with the connector's snapshots | The cursor must list invisible commits and those in the backlog together. MySQL's semisynchronous commits need the same wait. |
| An opaque cursor | An ordered `Sequence` and a `Stamp`; the connector may save more beside them | The core orders unapplied transactions, and compares a generation's start with a standby's position. |
| The connector pushes family states from its own goroutine | The applier calls the connector, which reports gaps during that call | A gap must be committed between the snapshot that shows it and the transactions of that snapshot. A second goroutine would need a handshake for each. |
| The core encodes the state | The connector does, with a helper for the core's fields | The stored format has each family's definition inline, without a length. It is unchanged, and a test now compares the written bytes with the stored samples. |

Queries are batched and given permits in the core, and not in the connector, so that no connector can break the budget by omission.
Two rules that only the PostgreSQL tracker enforced are now also in `StartGeneration`: a generation starts at a marker that began after its gap, and not while the family lags.
Writing the in-memory connector showed that every connector needs both.

The cycle became types with one job each: `History` (cursor, generations and every commit), `applier` (one stream), `Sink` (open and queued transactions), `sessionRunner`,
`queryRunner`, `filler`, `pageScanner`, `writeSender` and `Pruner`. The applier no longer outlives its stream, which removed the code that reset it.
One behaviour changed with that: a generation that has started at a marker is now saved even if the connector's next query fails. It used to stay unsaved, in front of a cursor that had been reset.

## Determinism

| Option | Result |
| --- | --- |
| Rewrite the core as a state machine in `rpc.Env` turns | Not built. Each of about 20 blocking calls would become a callback, and decoding would share the lock of the turns. |
| `testing/synctest` | Not built. It gives virtual time but no seeded order, and `lodestar simulate` is no test binary. |
| Blocking tasks on a scheduler | Built. `task.Scheduler` has `Now`, `Go` and `Wait`. The simulation runs tasks as coroutines, and polls their channels between events. |

Polling lets the core keep ordinary contexts and closed channels. A test parses the package and rejects `go`, `select`, channel operations, timers and random sources.

## What the simulation found

It found no wrong answer: 1,200 seeds checked 1.7 million replies against the database's own history. Two of them missed the 20 s of recovery. Both had the backlog's step lowered to one change
for each round trip to the log, in a load with six large transactions a second. That was the simulation's own setting, which now ends with the faults.

The checker's rules of contents do not apply, because a gap gives an unchanged value a new version. The database records when each value was visible instead,
which also dates staleness from the commit.

The simulation catches 19 mutants of the core. It first caught two more, a fill that outlasts a gap and a generation that starts at a marker from before one.
Those survived all 150 seeds in a later, independent run, so each now has a test of its own. It did not catch a permit gate that ignores the permits in use, because admission keeps the same budget in front of it.
That mutant stays with its PostgreSQL test. One that queries each key twice shows that the count at the database can fail.

## Cost

`go run ./bench postgres --postgres-items 200000 --postgres-duration 3s --postgres-rates 50000 --repeats 1`, before and after alternately, on four cores of a busy machine that also ran the server:

| Load | Rows/s before | Rows/s after | Origin µs per row before | After |
| --- | --- | --- | --- | --- |
| One row per transaction | 8,357; 9,823; 8,286 | 7,427; 7,980; 8,679 | 31.2; 25.5; 29.8 | 34.1; 31.5; 28.6 |
| 50,000 rows/s, 100 per transaction | 48,274; 46,652; 49,520 | 49,259; 51,493; 49,472 | 10.3; 10.1; 9.2 | 10.2; 9.1; 8.6 |
| One transaction of every row | 259,949; 192,144; 301,277 | 223,436; 293,385; 271,048 | 6.9; 6.9; 5.0 | 6.5; 6.1; 5.6 |
| One transaction of 4,096 values of 32 KiB | 5,920; 5,127; 7,076 | 5,577; 6,001; 6,175 | 437; 514; 414 | 509; 419; 428 |
| Writes through Lodestar | 3,919; 5,018; 5,056 | 4,319; 5,496; 5,370 | 126; 97; 96 | 113; 91; 89 |

The ranges overlap in every row. A wrong guess: the first row looked like the cost of a timer for each wake of the applier, so a version woke it only for markers while a snapshot was due.
The origin used 0.23 to 0.26 cores in all 14 runs of the three versions, at 3,650 to 10,207 rows/s, so the rate followed the machine's load. That version was dropped.
