# The Go client: its protocol, failover routes and batching

## Problem

The main job is scored through this client: 99.99% of reads fresh within 250 ms, with 60 ms between regions, while nodes die or
pause. RESP replies are ordered, so on a shared connection one 130 ms write or one miss would delay every hit behind it, and a
connection per caller would cost one message per key.

## Set-up of the measurements

A throwaway open-loop driver (not kept) with one client in r1 of
`lodestar up --nodes-per-region 4 --region-rtt 60ms --origin-budget 1200`, 100,000 items: 2,500 pages of 24 keys a second at
Zipf 0.99, latency counted from the scheduled time, 8 s per run. It checked that each key existed, not its bytes. The machine was a
shared 32-core AMD EPYC at a load average of 15-40, so tails are noisy. Client cores include the driver, which starts a goroutine
per call.

## Decision 1: a protocol with per-key replies out of order

One frame per key, as between roles. The reader goroutine writes hits itself, which is also the backpressure on a client that does
not read; a second goroutine writes completions. `BenchmarkHits` takes 627 ns per key over loopback with the fake node, and two
allocations per key, because `wire.Append` and `wire.Decode` let their `Codec` escape.

- Reply order. A lookup runs beside the event loop, so a hit at version 7 can be queued after a completion at version 8. Holding
  the queue's lock across `ReadLocal` would block the event loop. Draining completions before the lookup fails for the opposite
  interleaving. So the queue records the versions that arrive during a lookup, and a hit below one of them is submitted instead.
- Readiness was first planned as a field of the pong. A refusal then arrives up to a ping interval before the client learns that
  the node is not ready, and it cannot tell that refusal from a budget refusal, which it must not retry. The server now sends a
  status frame, when the status has changed, ahead of the next replies or pong.

## Decision 2: a stalled read skips the other local nodes

Another local node has to detect the same stall and then cross regions itself, and in a paused region it is stalled too. On
virtual time (`TestIdleClientSurvivesPausedRegion`: idle client, all four local nodes paused):

| Route after a stall | Latency |
| --- | --- |
| Another local node first (`urgentAge` raised to 4 s) | 180 ms |
| The remote owner, for reads that are 40 ms old (chosen) | 120 ms |

New reads still go to another local node. A comparison of the two routes on real processes was planned and not run.

Silence is counted in ticks, each capped at 20 ms, so that a client that was itself descheduled does not blame every node.

One run per fault, with 1,500 writes/s; the fault starts at 1 s and is repaired at 4 s:

| Fault in r1 | Fresh in 250 ms | Page p99.9 | Page maximum | Writes acknowledged of 12,000 |
| --- | --- | --- | --- | --- |
| none | 100% | 14 ms | 19 ms | 12,000 |
| SIGSTOP, one node | 100% | 153 ms | 162 ms | 11,910 |
| SIGSTOP, all four | 100% | 146 ms | 155 ms | 11,697 |
| SIGKILL, one node | 100% | 85 ms | 97 ms | 11,923 |
| SIGKILL, all four | 100% | 96 ms | 105 ms | 11,747 |
| SIGTERM, one node | 100% | 82 ms | 87 ms | 12,000 |

The other writes are unknown. They equal about 170-240 ms of the failed nodes' writes: those in flight, which may not be resent.
Only a write ID that the origin deduplicates would recover them.

## Decision 3: one socket write a millisecond while requests are in flight

The first idea was natural batching: the writer takes whatever is queued. On a machine with spare cores the writer keeps up, and
the nodes pay for a system call per request or two. With a minimum interval that applies only while the link has requests in
flight, an idle or sequential caller is not delayed. Alternating runs at 60,000 key reads/s plus 50,000 writes/s, `GOMAXPROCS=4`:

| `batchInterval` | Client cores | Cores per node | Fresh in 250 ms | Page p50 |
| --- | --- | --- | --- | --- |
| 0 | 2.53, 2.12, 2.14 | 0.77, 0.71, 0.67 | 54.5%, 100%, 100% | 167, 2.1, 7.7 ms |
| 1 ms (chosen) | 1.67, 1.72, 1.43 | 0.46, 0.48, 0.35 | 100%, 100%, 100% | 2.9, 2.8, 4.1 ms |

All 400,000 writes were acknowledged in each run. The cause of the 54.5% run was not isolated; other load on the machine may have
contributed. With 1 ms the profile is flat: allocation 15%, scheduling 16%, system calls 10%, waiting for the client's lock 5%.

All routing state is under that one lock, which keeps failover simple. Callers take a second lock first, so a connection's reader
competes with one caller and not with 50,000. `BenchmarkGet` on 4 cores, servers included, took 8.5 µs per call with 256 callers
and 13.2 µs with 50,000; `BenchmarkPage` took 42 µs per 24 keys with 256 callers.

## Decision 4: hot keys are counted per key, against a node's fair share

Counting per slot is simpler, but it would spread every cold key that shares a hash tag with a hot one. A table of 2,048 majority
votes finds the keys above a third of one node's fair share. With one key taking half of all reads, the four nodes used 0.44, 0.42,
0.40 and 0.40 cores, and 99.62% of replies were local, the first copies included. At plain Zipf 0.99, 100.00% were local. The same
load without spreading was not measured.

## Decision 5: one client at 500,000 reads/s and 400 nodes

The full-size test showed two collapses. After all 400 nodes restarted, most generators sent almost nothing for up to 40 s. And the two
generators with the most steal were 2-70% fresh for the first half minute of a steady run.

The reproduction was a throwaway driver around `workload.Generator` (500,000 reads/s, 12,500 writes/s, TLS) on six cores, and 405 mock
nodes behind the real protocol server in one process on four others. Writes took 70 ms. The machine's load average was 40-60, so CPU figures are noisy.

### The outage

The guess was hedging and re-routing. The cause was the error message: each operation without a link ran `errors.As` on all 400
links, under the mutex. That is slower than operations arrive, so each batch of submissions was larger than the last, up to the
generator's limit of 131,000 calls. No dialer could take the mutex to attach its connection.

| The fleet is down for 3 s, and then refuses 75% | During the outage | After the restart |
| --- | --- | --- |
| Before | 131,000 goroutines, reads unsent | No answer in the remaining 6 s |
| The cause is computed once per change of a link | 430 goroutines, every read refused in time | Every read answered, from the first second |

Reading the code found three more faults. They have no measurements of their own:

- The first node to return took every key of the fleet. A substitute in a large fleet now takes keys only below a backlog of 128.
- Each tick walked all reads in flight on a stalled or unready link. A cursor now visits each once.
- A resent read ignored its first node's refusal, and could wait for a second request timeout. That refusal is now returned at 1.1 s.

A fast path for decoding refusals was planned and dropped: with 75% refusals the process used 95-121% CPU, no more than with hits.

### The steady state

The profile was flat, with system calls at 16% and the mutex at 4%. The runtime's mutex wait time showed the problem: 30 to 90
goroutines were waiting at any moment, nearly all of them the 270 readers and writers. Each row adds one change; three alternating runs of 6 s:

| Change | CPU, % | Goroutines waiting for a mutex | Page faults/s | Node socket writes per run | Page p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 269, 218, 205 | 58, 65, 90 | 4,800-5,700 | 114,000-151,000 | 18, 49, 160 |
| Readers submit their arrivals; the mutex's holder fills the batches | 220, 197, 184 | 0.4, 1.0, 1.3 | 4,200-7,200 | 143,000-155,000 | 13, 34, 66 |
| The generator reuses pages (159 to 124 MB/s allocated) and accepts most Zipf draws early | 217, 192, 184 | 0.5, 1.0, 1.2 | 4,600-5,500 | 147,000-155,000 | 14, 35, 52 |
| The generator touches 800 MB first, and keeps its heap at that size | 213, 189, 181 | 0.4, 0.7, 0.8 | 870-900 | 151,000-155,000 | 14, 18, 23 |
| Replies to slow writes travel with hits | 175, 191, 170 | 0.4 | 850-870 | 106,000 | 16, 13, 13 |
| Batches every 13 ms instead of 8 (later runs, not alternated) | 147, 151, 172 | 0.3-1.1 | | 67,000-69,000 | 39, 30, 18 |

The table omits the first second, which took 40,000 faults before and 2,500 after. At the 16 µs per first touch of [store.md](store.md), 40,000 are 0.64 s.
The last row trades page latency for packets; [scale.md](scale.md) has the comparison on separate machines. The links that a failover makes busy
keep the shorter spacing, because 400 of them would give 40 ms, which a resent read pays twice.

With four pauses of 150 ms (SIGSTOP), one run each, the client with only the outage's fix was 98.5% fresh with a page p99 of 315 ms. With all but the last row it was 100% fresh, at 200 ms.

What did not improve: with a busy loop on each of its cores, the process was 49%, 43% and 56% fresh before, and 43%, 42% and 100% after.
It needs about 1.5 cores, and no ordering of work replaces them. With two loops per core, it was back at 98% in the first whole second after they ended; the earlier client took until the third.

### The burst

In one cold restart, 120 of the 50,000 burst reads were unsent. They were 30 on each of region r0's four generators, which is one node's share,
and their TCP connect had hung for 4 s. The same generators read 99.2-99.4% locally until 43-47 s into the run, and one node of r0 had about half the usual packets.
So the path to that node was probably down. The burst aims at every node on purpose, and was left as it is.
