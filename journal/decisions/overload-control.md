# One overload design for the node

## The problem

A 4 s pause of the log at half load stopped a fleet for as long as the load lasted. Once proofs expired, every read became a fill. A tick
visited all of them every 10 ms and copied their values, which starved the head replies that would have ended the state. In the simulation with
a CPU cost, 23 of 32 seeds never recovered.

## Steps, in the order in which they were measured

Single runs of the named scenarios: six nodes at a tenth of a core each, on four cores of a busy machine.

| Step | Result |
| --- | --- |
| Timer wheel, control turns first, shedding in `Submit`, throttled peers and a budget for rounds, together | `log-pause` at a capacity of 90,000 keys/s met every target. `overload-5x` did not: 5.6% goodput, proofs 4.1 s old, 33,168 origin reads, no recovery. |
| The RESP server sheds by its sockets' queue delay and paces its intake; RESP clients only | `overload-5x`: 81.7% goodput, no expired proof, no origin read |
| The same with Go clients, whose server did not shed yet | `load-spike` stayed at about 1% fresh or less to its end, with up to 1,152 of 1,200 origin reads per second |
| An overloaded peer's silence refuses the read; RESP clients only | `load-spike` was 100% fresh in the second second after its end |

The parts of the first step were not measured separately on a fleet. Each but the turn priority and the budget for rounds has a unit test.

**Wrong guess: bounding the slow path is enough.** It cures a log pause, where the slow path is the excess. In a spike the excess is hits, which
never reach the node's turns. Their queue is in socket buffers, so only the servers can see it, and one server that does not shed starves the rest.

## Options that were not built

| Option | Objection |
| --- | --- |
| Shed when the least delay of an interval exceeds the target, as CoDel does | Connections are served in turn, so one light connection keeps the least delay low. The shedder follows the majority instead. |
| Shed at 50 ms as soon as a queue stands | After a 150 ms stall at 80% load, the queue stands for 600 ms, and every read in it can still meet 250 ms. |
| Continue an overload while anything is shed | A host that stalls for 50 ms four times a second would sustain it. It continues only while an eighth is shed. |
| Let the hit path refuse | It changes every server's contract, to save a refusal in a turn. |
| Stop transfers while the node is busy | A node that is busy because it is cold would never warm. |

The miss limit stays beside the throttle, because it orders misses by demand and keeps the budget in use: its mutants fail their tests.

## A slow origin

Admission refused a waiter at its timeout, and the node dropped the fill, so the result had no fence and was discarded. Pushing results to
nodes cannot pass the floor. Both ends now keep the request for 30 s once the read has started. That left 1.003 and 1.005 origin reads per key
in `slow-origin`: a region that asked just after the result was denied it for its age. Age does not matter to an owner, whose log proves the
entry, so the limit now applies only to nodes of the earlier version. The figure is 0.999.

## An exhausted budget

Admission takes the first 500 ms of a backlog for a burst, and cannot know a read's earlier hops. The node now ends each wait 170 ms after the read's
arrival while admission refuses for the budget, also the waits that began earlier. `all-wipe-pipelined`: 100% answered or refused in time, with
98.7% of the budget used.

## Results

Single runs of `lodestar verify --scenario NAME`, with RESP and Go clients. The last column extends each scenario with `cpu_quota = { cache = 0.4 }`.

| Scenario and target | 5fbf8ac: 0.1 core, 8 contended cores | e0a13e5: 0.1 core, 4 cores of a busy machine | 859c101: 0.4 core, 10-12 contended cores |
| --- | --- | --- | --- |
| `log-pause`: 99.9% from 3 s after, Go / RESP | 97.0 / 92.2 | 99.93 / 98.7 | 100 / 100, after 0.8 s |
| `log-pause-long` | 96.2 / 86.0 | 100 / 99.95, after 5.9 s | 100 / 100, after 0.2 s |
| `load-spike` | 98.7 / 95.9 | 99.95 / 99.75 | 100 / 100, after 1.7 s |
| `all-pause` | 100 / 100, after 1.3 s | 99.6 / 97.3 | Not run |
| `overload-2x`, `-5x`, `-10x`: 90% goodput | 50, 39, 43 | 94, 96, 68 | 5x: 148, so the probe understates the peak |
| The same: 99% fresh or refused in 100 ms | 88, 91, 93 | 89, 87, 94 | 5x: 98.6 |
| The same: 99.9% again within 3 s | Not reached | Not reached | 5x: 1.4 s |
| `region-overload`: the others keep 99.99% | 99.93 | 95.4 | 100 |
| `region-wipe-at-capacity` | 99.93 | 87.4 | 100 |

At 0.1 core on 6 cores, 859c101 gave 99.7 / 98.5 in `log-pause` and 98.9 / 96.6 in `load-spike`. No overload or region run read the origin, no overload run let a proof
expire, and memory stayed under 59% of its limit. The worst second of `early-return`'s cluster clients was 100% on 20 cores, 17.7% on 8, and 19% and 88% on 4.
It was 93.5% on 4 cores before the port change, so that change's own gain is not shown.

## What remains

At a tenth of a core, 25 ms of any other work is a stall of 250 ms. Under load, the mark phase of a garbage collection took 30 to 718 ms of wall time, every 3 to 7 s,
and single seconds fall below 99.9% before the trigger too. Collections were the suspected cause, but are not the only one: in three alternating pairs of
`log-pause --capacity 85000 --cache-memory 8GiB`, RESP clients got 98.3, 87.0 and 90.8% from 3 s after the trigger, and 95.6, 93.5 and 96.4% when collecting only at the memory limit.
Reusing fills removed 576 bytes of allocation per
forward or lookup, and no measurable CPU time.

Keeping the client port closed until the node's links are dialed did not make `early-return` pass on four or eight cores. Most of its late reads come 3 to 6 s
after the restart, while the transfer runs.
