# The load generator and the overload scenarios

## Problem

The generator had one Go client per region. A node's cost follows its messages, so that load hid what thousands of ordinary clients do. It
also divided a shared load by generator, which left some regions nearly idle. No scenario could overload a node, because a node serves a key
for less than the generator spends on it. The small scenarios passed with 20% of their reads fresh, so a fleet that never recovered passed CI.

## Making the nodes slower than the generator

| Option | Outcome |
| --- | --- |
| A cgroup quota | Needs privileges and cgroup v2, which the development machine lacks. |
| Six nodes pinned to one core | Not built. They serve about 1.3M keys/s, so a tenfold load needs over 10 cores of generator. |
| Large values | Not built. The generator checks every byte, so it pays as much as the node. |
| A token bucket on the process's CPU clock, with SIGSTOP every 10 ms | **Chosen.** At 0.1 core each, six nodes of 17bbe9b serve 92,500 keys/s to 96 clients. |

The enforcer is a process of its own, because a generator that falls behind would delay its signals. A limited node answers in bursts 10 ms
apart, and pays for its own metrics out of its quota, so absolute figures under a quota mean little.

The capacity search found 100% fresh at 91,600 keys/s, 99.3% at 101,000 and 94% at 118,500. Against that capacity, 17bbe9b fails every scenario, in one run each on four shared cores:

| Scenario | 17bbe9b |
| --- | --- |
| `log-pause`, `log-pause-long`, `load-spike`, `all-pause` | At most 0.1% fresh from 3 s after the trigger to the end |
| `overload-2x`, `-5x`, `-10x` | 5.0%, 3.3% and 4.4% of the peak; proofs over 50 s old |
| `region-overload` | The other regions 4.5% fresh; 20,029 origin reads |
| `region-wipe-at-capacity` | The other regions 85.6% fresh |
| `all-wipe-pipelined` | 76% of RESP reads answered or refused within 250 ms |
| `slow-origin` | 2.8 origin reads per key |
| `early-return` | Worst second 27%, with a profiler on the same cores; 96% at the small size |

The first `slow-origin` passed on 17bbe9b at the small size. Its 150 keys were read constantly, so a waiter was always there when the origin replied.
The fault needs a key whose readers have all given up, so the scenario now reads 200 keys twice, 7 s apart.

## Recovery without a time limit

A bound such as "99.9% within 3 s" is a speed test, and would fail on a busy CI machine. A small scenario instead continues its load until one whole second of
it is served in every region, at any latency, with the timeout of any other wait. That adds about a second to each. `baseline-invalidations`
inherited the baseline's 95% local and stayed at 93%, correctly: each invalidation makes the next reads of a hot key miss.

## RESP clients

Writes have their own connection. Replies are in order, a write takes about 100 ms, and each of 1,000 clients writes 7.5 times a second,
so on one connection about half of the pages would wait behind a write. Pooled libraries avoid that by themselves; with ioredis, use two instances.

## Cost

1,000 standalone clients with TLS, 300,000 keys/s and 7,500 writes/s over loopback, by `perf`, one run on a busy machine:

| Part | µs per key |
| --- | ---: |
| Drawing keys, parsing, checking every byte and recording | 0.6 |
| Socket writes with TLS, which on loopback include the delivery | 1.0 |
| Socket reads with TLS | 0.5 |
| The Go scheduler and the rest | 0.6 |
| All | 2.7 |

The target was 1 µs. It holds for the generator's own work, and not with its clients' sockets: a page is one message each way, whatever sends it. On the
separate machines, where a wake-up is dearer, 250 mixed clients at 75,000 keys/s cost 8 to 12 µs per key. An epoll loop for the RESP clients was not tried; it could save only the last row and one read in two.

## The benchmarks

Seven benchmarks had their own pacing and latency code. They now share `loadgen/schedule` and `history.Histogram`, and keep only their protocol code.
Four of them sent at fixed intervals and now send at Poisson times, so their latencies are not comparable with earlier ones. `bench/load` keeps its polling
threads and its own parser, because it also drives Valkey and memcached, and measures microseconds.
