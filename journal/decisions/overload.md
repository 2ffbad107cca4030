# What broke under overload

All runs are full-size scenarios on one shared 32-core machine, so single figures are noisy. Each fault below showed as a
collapse, not as a small difference. No promise was violated in any of them.

## A fixed retry-after multiplies a lasting overload

`all-wipe` refuses about 70,000 reads/s for its whole duration, and its clients retry every refusal. With a retry-after of
500 ms the backlog of retries grows by that much each second and is offered twice a second: 2.1% fresh, and p99.9 of
11.7 s. The first guess was a slow refusal path in the nodes; they were at 40% CPU, and the queue was in the clients.

The retry-after is now the time that the budget needs for the last second's refusals, at most 8 s. By itself that gave
61.3% fresh, where the budget allows about 60-69%, and p99.9 of 0.86 s. Remembering refusals per key on the node was
considered and dropped: a retry arrives after its retry-after, when that memory has expired.

The load generator kept a sleeping goroutine per waiting retry, which every garbage collection had to scan. A queue
replaced them. Its own gain was not isolated.

## The Go runtime filled a small node's heap

`small-memory` (59 MiB per node) reached 112-118% of its limit and fell to 37% fresh. One node had run 2,938 collections
in 30 s. With 32 threads the runtime's own structures took about 14 of the 20 MB heap limit, so the collector ran
continuously.

| Change | Effect |
| --- | --- |
| One thread per 32 MiB of the limit, at least 2, and 2 MiB more heap | Runtime `other_sys` 5.9 to 1.0 MB; peak memory 86% of the limit |
| Reserve 27 MiB for the executable instead of 20 | Every page of it becomes resident; a random-fault run had reached 102.8%. A test now compares the reserve with the ELF segments. |

## A lock convoy in the Go client

`long-pause` offers 48,000 single writes per second to each client. When the process was short of CPU, it never recovered:
4% fresh, and 3 s timeouts that fired after 78 s. Every caller took one mutex, also to time out. Once a backlog forms, Go
hands that mutex over one goroutine wake-up at a time, which is slower than callers arrive.

Callers now push onto a lock-free stack, and the one that finds it empty applies all of it. The next run gave 99.9995%,
but it also ran at real-time priority, so the two effects were not separated.

## Wake-ups, not keys, cost the CPU

The baseline load took 8.7 cores. In a cache node's profile, the hit path was 8% and the scheduler and system calls
about 65%.

| Change | Cores, whole fleet and load generator |
| --- | --- |
| None | 8.7 |
| `GOMAXPROCS=2` everywhere, alone (not kept) | 8.3 |
| Origin commits every 5 ms instead of 1 ms while one awaits the log | 7.3 |
| And client batches every 3 ms instead of 1 ms while a request is in flight | 5.9 |

These are single 4 s samples beside other load. Fetches on distant links are also batched, every 5 ms. That change caused
one fault: a fetch that still waited in its batch held back invalidations of its key. Simulation seeds 60563, 63103, 65774
and 66410 reported it; all four pass with the fix.

## A stall is not a miss

On one-core machines, one of four cold region restarts made 1,184 origin reads in a second although two regions were warm,
and on a starved machine 3 of 16 bursts on one key cost two origin reads. A link that was 50 ms late counted as unreachable,
and a busy node sees all its links as late. That threshold is right for trying another cache, and too short for spending
budget. An origin read, or a change of admission server, now waits until the silence reaches 500 ms. The cause was found by
reading, and the runs on separate machines were not repeated.

## Restart after a long outage

Downtime counted towards retention, so after an outage longer than `--retention` the replicas trimmed everything and
every node discarded its snapshots. The first fix capped each record's age at a restart. That revived trimmed records,
and `TestGapBoundaryIsExact` failed. Now all ages shift together, only as far as leaves the newest record half the retention.

## Eight cores

At de8022a, 29 scenarios ran at full size on 8-core machines, one at a time, with no promise violated. Eight missed a target. Five of them were then run beside
bde2b38, which has no TLS and none of the speed work, on the same machines. That commit misses them too, so the machines are too small for these scenarios.
The runs also show that a fleet and its load generator collapse together once their shared cores are saturated.

| Scenario and target | First run | Paired runs, de8022a | Paired runs, bde2b38 |
| --- | ---: | --- | --- |
| `origin-kill`, 99.99% fresh | 98.96% | 98.68, 99.98, 99.67 | 99.35, 93.69, 98.22 |
| `origin-pause`, 99.99% fresh | 97.24% | 98.42, 99.40, 99.73, 99.43 | 98.36, 98.26, 99.91, 99.90 |
| `all-wipe`, every read answered in time | 97.8% | 97.4, 94.3, 99.6 | 66.7, 60.9, 98.5 |
| `crawler`, real misses get 90% of the budget | 86.6% | 79.6, 86.4, 89.8 | 82.4, 78.5, 88.0 |
| `small-memory`, 80% fresh | 1.5% | 0, 10.9, 0.7, 0 | 0 in all four |
| `all-wipe-export`, 99.9% of writes | 99.58% | Not run | Not run |
| `region-cut`, `region-cut-inbound`, 99.99% fresh | 99.98%, 99.62% | Not run | Not run |

In each first run the load generator sent at least 18,000 reads late, except in `crawler` (480). Why that share depends on the machine is not known.
On a 32-core machine, with 18 and 14 cores each, in three alternating pairs of 2e009aa and bde2b38: `small-memory` passed all six runs, at 87.4% fresh against 88.4%.
`origin-kill` passed two of three for each commit, and missed with 99.91% and 99.60%. The lost point of `small-memory` was not traced; its nodes' reserve for the executable grew 2 MiB more than their limit.
Of the four scenarios that ran on 14 cores of a busy machine, `long-pause` missed: its node was local again after about 4 s, and 20 s later the generator fell behind.

At 54bcb3a, two at a time on 18 and 14 cores of an otherwise idle machine, the other seven that had missed each ran once and passed: `long-pause` (local after 2.6 s), `all-wipe`,
`all-wipe-export`, `crawler` (92.7%), `origin-pause`, `region-cut` and `region-cut-inbound`. Nothing was changed for them, so they remain sensitive to a shortage of CPU.

## Every region empty, at 400 nodes

On 60 one-core machines only 91.9% of the reads were answered or refused in time. On 400, the origin ran at 25% of its budget: each admission
server's tunnel carried about 50,000 packets a second each way, and its session with the origin starved behind them.

Half of all reads miss, and 97% of the misses cannot be granted. Each still cost two lookups, two lookups served and a fetch. The limit of 400,000 misses
a second in the fleet was ten times the budget, took the misses in arrival order, and skipped the lookups on warm fleets too, where a peer may hold the key.

Twelve nodes on eight shared cores, 15,000 key reads/s each over 20M items, budget 1,200, no retries, from 5 s to 20 s after readiness; two runs each:

| | Before | Miss limit by demand, before any fill |
| --- | ---: | ---: |
| Fetches at admission | 1.40M, 1.43M | 55,000, 55,000 |
| CPU of a node | 37%, 39% | 26%, 30% |
| Socket writes per second: node; admission (second run) | 2,921; 3,254 | 2,127; 2,169 |
| Origin use | 98.6%, 98.3% | 98.9%, 98.6% |
| Fresh | 51.4%, 51.4% | 50.1%, 50.0% |
| Reads answered by a peer | 23,000, 23,700 | 13,100, 13,300 |

In the profile, the node's read path (`startClientRead`, fetches served and replies) fell from 0.60 s to about 0.15 s in 8 s. The rest is system calls and the
scheduler, as for hits. The price is 1.3 points of hit ratio: a node ranks keys by one region's reads, and does not look up the unpopular keys that another region has fetched.
With 30 nodes at 4,200 reads/s each, one run each, it was 0.7 points, and a node's socket writes fell from 2,224 to 1,548 a second.

Options for skipping the lookups, none of which but the last was built:

| Evidence | Objection |
| --- | --- |
| None: keep every lookup, in batches of 100 ms | Exact, but leaves 24,000 lookups a second on each node, and every refusal takes longer than the client's hedge delay |
| The peers' hit ratio is low | A crawler lowers it on a warm fleet, whose evicted keys would then be refused |
| The peers hold no more entries than this node | Full nodes hold equal counts of different keys |
| Peers push what they fetch, or exchange filters | A pushed value cannot pass the floor (I3); filters grow with the partition |
| Every owner reports that the partition started empty (chosen) | Lasts for hours in a full refill, so peer hits on keys that were read once must raise the limit |

Charging the token bucket only for refusals was rejected on paper: everything passes for one round trip, and then nothing. Paying for successes follows any budget
without knowing it; without that payment, the origin fell to 86% of its budget in the unit test.

**Wrong guess: fewer fetches are enough for admission's machine.** Each result was still a packet, and so was nearly each origin read, because every
arriving fetch dispatched the few permits that had become free. One server, 400 nodes in overload, on virtual time (`TestLargeFleetInOverloadGetsFewPackets`):

| Writes per second | Before | Batched |
| --- | ---: | ---: |
| To nodes | 21,535 | 3,925 |
| To the origin | 16,240 | 260 |

The budget was fully used in both. The slowest reply, at the onset, went from 0.96 s to 1.07 s; the node's own timeout then refuses the read.

Found by reading, with no gain measured on machines:

- Every node dialed its peers in the map's order, so nodes that start together sent each peer 130 to 400 handshakes at once, and a cold region's
  links for forwarding came after all those to r0. The order is now random, own region first.
- A cold owner asked one region after the other. With 32 waiters it asks both at once, and skips the batches: 60 ms instead of 120 ms on virtual time.
  Asking admission beside the farther region would save 30 ms more, but would read the origin for keys that a peer holds.
- The Go client hedged the reads that waited at admission, which doubled their demand. It no longer hedges on a node that refuses for the budget.

The scenarios at full size on eight cores, one run each, 56e45f9 against 2841826, which has other changes too:

| Scenario, whole run | Fresh before | After | p99.9 before | After |
| --- | ---: | ---: | ---: | ---: |
| `baseline` | 100% | 100% | 70 ms | 68 ms |
| `baseline-invalidations` | 87.5% | 88.0% | 562 ms | 931 ms |
| `small-memory` | 86.8% | 85.8% | 927 ms | 340 ms |
| `crawler` | 97.9% | 97.7% | 263 ms | 230 ms |
| `all-wipe`, from readiness; the earlier commit missed three targets | 61.3% | 63.5% | 2.3 s | 587 ms |
| `stampede`, the burst | 100% | 100% | 151 ms | 146 ms |

Among the real misses of `crawler`, the late answers fell from 4,682 to 2,512, but p99.9 rose from 392 ms to 940 ms. Two guesses at admission
were tried and dropped: shedding a lease after 300 ms of overload gave 822 ms, keeping the short queue for a second after it empties gave 931 ms, and both gave 789 ms.

Recording each waiter's time in the queue showed two causes. Displacement refuses the newest lease of the lowest level. At thirty times the budget that soon
reached the oldest too. At twice the budget it does not, while higher levels still take nearly every permit, so a lease of marginal demand stayed until its
timeout in a queue of 100 ms. Each origin read now refuses the leases of its flow that it overtakes after 200 ms. The other cause remains by design: the first
500 ms of a backlog count as a burst. With a quarter of the load and of the budget, on 3 nodes and 500,000 items, one run each:

| | Before | After |
| --- | ---: | ---: |
| Slowest reply at twice the budget, on virtual time (`TestOvertakenLeaseIsRefusedEarly`) | 901 ms | 261 ms |
| `baseline-invalidations`: p99.9; late reads; fresh | 709 ms; 12,484; 81.9% | 438 ms; 8,559; 82.0% |
| Real misses of `crawler`: p99.9; fresh | 558 ms; 68.1% | 428 ms; 68.3% |

The origin's use stayed above 98%. A limit of 150 ms refused over 1% of a steady overload late instead of at once, because the sketch's errors order equal keys.

The scale simulation expected no placement map during its load phase, and failed after these changes. So did the earlier code, in 6 of 24 seeds: a handover of the
churn phase can queue behind the hot passes of 800 orphaned partitions. Giving handovers priority would delay partitions that the node already owns, so the
load now starts after the last handover.

## Unexplained

At 27710b1, run two at a time on the busy machine, `crawler` acknowledged 95.8% of writes and gave real misses 81% of the budget,
and `small-memory` acknowledged 99.6%. Both passed when run alone, with no change aimed at them. Stalls of the shared disk are the
likely cause, and were not measured.

In one `long-pause` run the paused node was gone when the scenario connected to it 80 s later, and its log was not kept.
The run had been left in the background of a shell that ended, and was being profiled. One possible cause was closed:
a child's parent-death signal fires when the thread that started it exits, so that thread is now held. It did not recur.
