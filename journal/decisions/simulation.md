# The seeded simulation

## Problem

The roles' own tests run each role against mocks. Nothing ran the real cache, log, admission and origin together under overlapping
faults, and a real fleet covers one schedule in a minute. The target was 100,000 seeds at 0.1-0.2 CPU-s each.

## Decisions

**Pebble in every seed, and no in-memory backend.** I expected Pebble's goroutines to make seeds slow or nondeterministic. Neither
happened: every commit is synced and blocks the simulation's goroutine, so the logical state is deterministic, and opening Pebble was
3.5% of a 64 ms seed. The real export, filters and `BindLog` come with it. The largest avoidable cost is
`dataset.NewPartitionIndex`, at 19%, which each export calls. Pebble does hurt under the race detector: the package's tests took
296 s instead of 11 s, so only 6 seeds run there.

**No hooks in the roles.** Applied invalidations are inferred from the messages that a node receives. A hook would be exact about
holds, but it would report what the code believes. The price is two exemptions: 270 ms for a plain invalidation of a key that is being
fetched, and records committed before their partition was subscribed.

**The real RESP server as a coroutine.** Its goroutine blocks in `Read`, `ReadLocal` and `Submit`, which the simulation implements, so
it can hand control back there. Its real-time clock readings are replaced by the virtual time of the last read. Backpressure waits on
a condition variable that the simulation cannot see, so pipelines stay below 32 commands.

**Torn writes are built here.** `MemFS.CrashClone` consumes its random numbers in map iteration order, so a partial clone does not replay.

## A history alone was too weak

The first version checked only client replies, with independent faults. It passed 5,000 seeds without a fault in the cache, which
proved little: of 29 one-line mutants, 14 survived 500 seeds. A wrong entry is usually overwritten before a client can prove it wrong.

Two changes followed, made together. A reference log, built from the delivered messages, checks the evidence of every fetch reply and
counts staleness from the commit. The load follows the latest faulted node, faults cluster, and seven faults are aimed at one rule each.
The table gives the first failing seed; the mutants ran from overlays, and none was committed.

| Removed rule | History only, 500 seeds | With both changes |
| --- | ---: | ---: |
| Fence by version; floor raised by `written_at`; copy invalidated; hold released; write acknowledgement installed | 1 | not rerun |
| Filter follows records; permit window 995 ms; no hold on a resident entry; RESP reconciliation; `STRICT` needs a later query | 2-7 | not rerun |
| Fence by floor; chunk fences; a chunk's filter gets later keys; a gap drops entries | 21-40 | not rerun |
| An origin read waits for its commit | 463 | 2 (reference log) |
| A hold keeps `as_of` and the proof back | survived | 1 (reference log) |
| A reply's age counts | survived | 7 (reference log) |
| Age counts from the request | survived | 85 (reference log) |
| A fill's epoch; the epoch rises on following | survived | 66 (history) |
| The floor after a restart | survived | 166 (history) |
| Entries hidden during replay | survived | 1,428 (history), after a fault was tied to the node's `Subscribe` |
| `hiddenUntil` rises with the floor | survived | survived 2,500 |
| The 100 ms drift margin | survived | survived 2,500 |
| A snapshot aborts when the epoch changes | survived | survived 700 |
| Four log ID rules (old head, fetch, write, copies) | survived | not rerun |

My reading of the survivors, which no run confirms: `hiddenUntil` matters only if an entry is evicted within one replay; the drift
margin only if a write commits within 90 ms of a slow clock's last proof; and a snapshot of a dropped partition is incomplete but not wrong.
The simulated origin's indexes continue across a replaced log, so offsets of two logs stay comparable and the log ID rules have no
visible effect. An origin whose indexes restart would test them.

## Faults found

| # | Seeds | Fault | Fix |
| --- | --- | --- | --- |
| 1 | 25, 367, 987 at the first version | A log with one replica returned a head below an acknowledged record after a restart. Raft answers a sole voter's ReadIndex before the leader has committed in its term, and the commit index is not durable. A wrong proof, and the origin exited. | `startHeadRound` waits for an entry of the term. |
| 2 | 398, 641, 768 at the first version | A node told to leave before its region had a map never exited and never served: the controller does not assign a region whose nodes are all leaving. | It exits after 4 heartbeats that bring no map. |
| 3 | 5103 at the first version | Two replicas split the vote in every term. One had restarted and knew no former leader, the other did, so both took campaign position 0. The third was a learner. No leader after 20 s. | After a failed term, only the rank staggers. |
| 4 | 21877 at e458be0 | As 2, but the node still held the map of a replaced log. | A map of another log counts as no map. |

Only fault 1 could give a wrong answer. No seed found one in the cache.

One failure was the simulation's own. Seed 29064 drew seven slow origin replies in a row for one key during recovery, each too old to be
fresh. Slow replies are a fault, and they had not ended with the others. They now do, and the read stage's timeout no longer includes them.

## The long runs

| Commit | Seeds | Failures |
| --- | --- | --- |
| e458be0 | 1 to 59,540, interrupted on an overloaded machine | 21877 and 29064, above |
| c0066a2 | From 59,541, until the simulation's own listener panicked at shutdown (a race, since fixed) | 60563, 63103, 65774 and 66410: a fetch that still waited in its link's batch held back invalidations (`overload.md`) |
| 7e1fa09 | 1 to 100,000 | 5507: with a 400 ms request timeout, a `STRICT` miss reached admission with no time left and was refused before the origin answered. Every retry did the same. An origin fetch now gets a full timeout. |
| 70beecf | 1 to 100,000 | None |

## Rare paths

Seeds 1 to 100,000 at 70beecf: 260 virtual hours. The longest recovery took 28 s.

| Path | Total | Seeds |
| --- | ---: | ---: |
| Reads checked | 116,338,400 | 100,000 |
| Evidence checked | 28,040,746 | 99,427 |
| Replies on RESP connections | 4,384,359 | 23,728 |
| Plain invalidation during a fetch of its key | 2,996,002 | 63,950 |
| Fill rejected by its fence | 233,346 | 50,204 |
| Fill rejected by the floor | 59,239 | 10,835 |
| Fill expired | 9,899 | 3,693 |
| Marked-stale reply | 145,023 | 15,240 |
| Eviction | 116,603 | 4,129 |
| Chunk sent | 1,588,316 | 64,473 |
| Chunk with an existence filter | 156,963 | 30,591 |
| Log trimmed past a node | 15,618 | 8,772 |
| Node met a replaced log | 50,490 | 10,677 |
| Snapshot's offset not in the log | 30,046 | 17,189 |
| Snapshot unreadable | 4,032 | 2,707 |
| Node handed over and left | 32,059 | 20,418 |
| Leader lost | 130,229 | 42,586 |
| Replica rejoined under a new ID | 19,220 | 16,555 |
| Damaged segment tail | 6,795 | 5,709 |
| Log trimmed past an unreadable entry | 102 | 97 |
| Origin closed a silent admission session | 7,449 | 6,719 |
| Budget used fully in one second | 26,854 | 26,854 |

Paths without a metric, from Go's coverage counters over seeds 1-1,000 at e458be0. Those seeds reach 96% of the statements of
`cache`, 95% of `admission`, 96% of `placement`, 92% of `changelog` and 89% of `origin`.

| Path | Count |
| --- | ---: |
| Invalidation held | 12,776 |
| Hold ended by its timeout | 3,025 |
| Hold declined because the entry is resident | 846 |
| Fence of a chunk in flight raised | 8,373 |
| Key added to a filter that predates it | 732 |
| Chunk request abandoned for another donor | 984 |
| Hidden entry installed | 52,548 |
| Partition gained while a snapshot loads | 16 |
| Hot copy created, and refreshed | 4,531 and 1,674 |
| Marked-stale candidate taken from a refusal | 285 |
| Eviction | 464 |

Evictions were too few, and LFU chose the large base values, not the written keys. Eviction seeds now also write large values: 24
evictions per seed instead of about 9, at 0.2 CPU-s.

Never reached: malformed messages and files, a chunk below its fence's floor, an overflow of the 4,096-key fence set, a head reply
more than 512 queries old, a fetch reply refused for a full buffer, and a partition dropped while its snapshot is being opened.

## 1,000 nodes

The figures are in `docs/develop/simulation.md`. Heartbeats and head queries grow linearly, and Raft traffic stays flat (5,954 to 6,932
messages/s from 30 to 1,002 nodes) because queries share rounds. Two costs grow faster:

- Every node pings every other: 218 pings and 218 pongs per node and second at 1,002 nodes, against 10 head queries.
- Every map goes whole to every node: 90 MB per map, and 360 MB for one failure and one join, sent by three replicas.

Neither was changed. Sending map differences would remove the second. The steady phase of the 30-node and 102-node fleets still
contains cold-start transfer requests, which inflate their pings.

## An age that shrank

A repeat of 100,100 seeds at b6e4426 had one failure, seed 50126: evidence with an age of 272 ms for a version that had been replaced 296 ms before the request.
That is 8% short, where no clock drifts more than 4.5%. The relaying node had received an age of 945 ms, measured on another clock, and had subtracted the 673 ms by which
the request preceded its own fetch. Each term was within its drift, and the difference was not. No client got a wrong answer in that seed, but by calculation a hot copy of such
a reply could be served up to about 160 ms past the bound. The subtraction was as old as the read path, and the first 100,000 seeds had missed it.

I2 is now stronger: an age never falls from one hop to the next. Reporting the age at the time of the reply would also have been safe, but counts a slow fill twice.
