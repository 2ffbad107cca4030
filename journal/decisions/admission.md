# Admission: permits, pacing and what to refuse

Figures marked *virtual* come from `internal/admission` tests on virtual time, with two servers. The others come from real
processes on loopback, on a shared 32-core AMD EPYC machine with a load average of 12-17, one run each.

## Permits

I6 fixes the safety rule, which leaves a ceiling of 1000 / (1010 + mean read latency in ms) of the budget: 98.9% at 1 ms,
97.2% if 30% of replies take 60 ms, and 93.5% if all do. Every cooldown has the same length, so the pool is a FIFO and needs no heap.

A token bucket paces the free permits at the budget's rate, with a burst of 5%. The burst lets 100 pipelined misses at a budget
of 40,000, or a page of 24 at 1,200, leave at once. Its price is that under overload each cycle has a gap of about 60 ms.

| Budget, offered load, replies | Utilization (virtual) |
| --- | --- |
| 100, 5x, 1 ms | 99.1% |
| 100, 5x, 30% at 60 ms | 96.4% |
| 1,200, 1.2x, 1 ms | 99.6% |
| 1,200, 5x, 30% at 60 ms | 97.5% |
| 40,000, 1.2x, 10% at 60 ms | 99.5% |

Intervals of 1-10 s are not whole cycles, which is why some figures exceed the ceiling. No sliding second exceeds the budget.

**Wrong guess: which share a permit comes from does not matter.** The first version emptied one share before the next, so each
share covered one contiguous part of the cycle. When a restarted server got its shares back, the survivor's remaining permits
were all in the same half of the cycle, and reads stopped for 479 ms. Rotating over the shares cut that to 55 ms (virtual).

## Which keys to read

Cold start, 180,000 reads/s at Zipf 0.99 over 3M keys, budget 1,200; hit ratio after 30 s (virtual, `BenchmarkColdStart`). Each
row changes one thing.

| Order | Hit ratio |
| --- | --- |
| The 36,000 hottest keys (optimum) | 0.677 |
| Count-min sketch of all requests, 20 s half-life (chosen) | 0.660 |
| The same with a 2 s half-life | 0.655 |
| The same without the short queue described below | 0.660 |
| No sketch: each fetch's `WaiterCount` only, which is 1 here | 0.567 |

Refusals are immediate, so waiters do not accumulate and `WaiterCount` says little. The demand is in the refused requests.

Each flow (priority, region, family) keeps 64 FIFO levels of demand and a bit mask, so both the first and the last lease are
found in constant time. Flows divide the permits by stride scheduling. Multiplying demand by the family's weight would need fewer
queues, but with equal demand it gives the lighter family nothing, so it was not built. Measured fractions (virtual) with one region offering
twelve times the other's load: regions 0.500 each; price 0.222, stock 0.222 and catalog 0.056 within the busy one.

## Queue length

A queue bounded only by deadlines is right for a burst and wrong for sustained overload, where it stays full. Once a priority
class has been backlogged for 500 ms, it admits only what starts within 100 ms.

| 1.2x of a 1,200 budget (virtual) | Hit p99 | Refusal p99 | Utilization |
| --- | --- | --- | --- |
| Bounded by deadline only | 898 ms | 900 ms | 99.6% |
| 100 ms once overloaded (chosen) | 156 ms | 0.2 ms | 99.6% |

Requests admitted in the first 500 ms of an overload still wait up to their timeout.

## Low priority

A weight of 1 against 19 is not enough. A crawler takes every permit as it becomes free, so a normal miss waits for the next
one, which may be across the 60 ms gap. Low-priority reads now leave half a burst (2.5%) unused while no normal read waits.

| Crawler at 10x the budget (virtual) | Normal p99 without reserve | With reserve | Utilization with reserve |
| --- | --- | --- | --- |
| Normal load 5% | 39 ms | 1.4 ms | 97.3% |
| Normal load 50% | 53 ms | 1.4 ms | 96.8% |
| Normal load 90% | 55 ms | 61 ms | 98.6% |

Without the reserve, utilization is 99.8%. No normal miss is refused in these rows. At a normal load of 300% the crawler gets 5.0%.

## Real processes

The `origin` and `admission` commands, an idle mock log, and a temporary open-loop driver that was not kept. The audit rejected no read
and no sliding second exceeded the budget in any run.

| Budget, offered load | Utilization | Hits p50 / p99 | Refusals p50 / p99 |
| --- | --- | --- | --- |
| 100, 1,000/s, 30% of replies at 60 ms | 96.2% | 134 / 229 ms | 1.1 / 2.6 ms |
| 1,200, 180,000/s | 98.9% | 110 / 199 ms | 1.9 / 22 ms |
| 1,200, 800,000/s, skewed (46% answered from shared reads) | 98.9% | 3.7 / 110 ms | 3.6 / 78 ms |
| 40,000, 60,000/s | 98.9% | 103 / 161 ms | 0.9 / 2.5 ms |
| 40,000, bursts of 100 | | 3.1 / 5.1 ms | none |
| 1,200, single misses | | 2.2 / 5.0 ms | none |

A refusal costs 241 ns and no allocation before encoding (`BenchmarkRefusal`). A server's resident memory was at most 42 MiB.

| Fault at 3,000/s against 1,200 | Longest time without a hit | Full rate again after |
| --- | --- | --- |
| Server killed | 38 ms | 1.0 s |
| Server paused | 59 ms | 1.7 s |
| Server restarted or resumed | 51 ms | 1.0 s |
| Origin resumed after 2 s | 559 ms | 1.0 s |
| Origin resumed after 6 s, or restarted | 1.05 s | 1.0 s |

Utilization in the third second after these faults was 96-99% in that run. An earlier run, beside the 180,000/s load and at a
higher load average, gave 92-99%; its cause was not isolated.

## The fault tests can fail

`TestRandomFaults` fails on its first seed with each of these mutations: no wait after a grant; a cooldown that starts when the read is sent;
`Age` counted from the response.
