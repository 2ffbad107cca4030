# A CPU for the simulation

A 4 s pause of the log stopped a real fleet for as long as its load lasted, while 100,100 seeds (commit 2cb763c, 119 million reads) had passed. A
simulated turn took no time, so no work could starve other work.

## What a turn costs

| Option | Verdict |
| --- | --- |
| Real CPU time | A seed would not replay. |
| A price per message and timer | Blind to the cause: a timer that visits every pending fill sends nothing. |
| Counting calls of `Env.Now` | Sees that timer only by accident, and no longer once a state machine takes the time as an argument. |
| Hooks in the roles | They measure what their author thought was expensive. |
| Coverage counters | The public API can only serialise all of them, once per turn. |
| A counter in every block, added through a build overlay | Chosen. No production code changes, and a new loop is charged without anyone's help. |

Only the last was built. The counter is global, so each seed runs in its own process. `maphash.Bytes` is replaced, because its random seed changes the
length of hash chains. Eight seeds that ran twice gave equal trace hashes.

The costs are estimates, not a calibration: 3 ns per statement, 2 µs per socket call, 0.3 µs per KiB and 100 ns per key in the protocol server, all times 50.
They give a node about 27,000 hits/s, or 1.35 million at real speed. Timers and table sizes are not scaled, so they weigh more than in production.

## The unfixed node

At b0437bc, `go test ./internal/verify/sim -run TestOverload -v -overload-seeds 32` fails 23 seeds. These three were 100% fresh before the trigger, at 80% utilisation.

| Seed | Fleet and trigger | Fresh from 3 to 5 s after the trigger's end |
| --- | --- | --- |
| 0 | One node per region, 256 connections each, 63,139 keys/s; a 4 s log pause | 0% in every region, with the cores saturated |
| 12 | Six nodes on one core, 5,487 keys/s; the same pause | 19-23%, and rising |
| 5 | Six nodes on one core, 4 KiB catalog values, 3,967 keys/s; a fivefold spike | 0% in every region |

With 16 connections instead of 256, seed 0 recovered in time: a head reply waits for one round of all runnable goroutines, and the round was shorter
than a proof. The real fleet also collapsed at 50% utilisation; no log-pause seed among these drew that. The clients here do not resend, so the Go client's
unbudgeted resends, which made the real six-node case permanent, are not part of seed 12.

## The fix, by itself

With the server modelled as one loop that yields each millisecond and asks `flow.Shedder` before it reads, all 32 seeds pass. That was before the node's fill
timer was replaced, so this check does not show that timer's cost: shedding alone ends the overload within the 3 s.

## Input pacing

The model at first omitted the RESP server's input pacing. With it, 3 of 128 seeds recovered late, with the core 43-78% busy while reads were refused.
A spike whose refusals alone fill the core, or a pause, takes the rate to its floor, and 10% per 40 ms needs about 3 s from there.

| Change | Late seeds | Other effect |
| --- | --- | --- |
| None | 3 of 128 | |
| A pause does not lower the rate | 5 of 128 | |
| That, and 30% in each period without a queue | 0 of 256 | The rate oscillates, and throttled clients get 5% of the capacity |
| 50% per period after 250 ms without a queue | 0 of 256 | They get 16% |
| The same after 500 ms (kept) | 0 of 256 | Their test passes |

## Every seed

Counting statements needs a rebuilt binary and a process per seed, and a CPU during the random faults would disable the check of request timeouts. So every ordinary seed ends with
a phase of its own, in which only keys and socket calls cost time. It cannot see an expensive loop. It does see a state that refuses or queues for good: without shedding, the quick seeds fail.
It doubles the cost of a seed.

Its first failures were faults of the model: a rate that was calibrated from 20 pages, keys whose dead owner left them to the origin, and tasks that copied seconds' worth of large values.
Two of the first 3,000 seeds started the phase too early: one after a late delete, and one before a replaced log's first map, which waits 10 s for a missing node and so outlasts the 9 s lease.

A review asked for two exemptions of the per-seed phase to be narrowed. Bytes now cost CPU time on every seed without large values, and 600 seeds pass. Without the exemption for nodes with very few fills,
36 of 600 fail. The three that were examined have a limit of 3 fills, and miss 99.9% before the trigger too, so that exemption stays.
