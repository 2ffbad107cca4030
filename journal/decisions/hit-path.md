# The RESP hit path: an epoll loop and one lookup for many connections

## Problem

The targets on one core are twice the best peer's keys per CPU-second for pipelined `GET` and 24-key `MGET`, and at least its
rate without pipelining. The first run of `go run ./bench reads` (1bdca28, 15M entries, Zipf 0.99) gave 1.36 times Valkey for `MGET`
and 0.83 times for unpipelined `GET`.

The trials below ran on one core of a shared machine with a load average of 15 to 140, where the same binary varied by a factor of
two within minutes. Pairs were therefore alternated every 200 to 300 ms, and user time was compared as a ratio to the same
profile's kernel time, which a change to user code does not alter. [Performance](../../docs/reference/performance.md) has the final figures.

## Roofline

On loopback a request costs the server one `read` and one `write`, and the `write` runs the client's half of TCP too. In a profile of
`MGET`, `write` was 45% of the node's time (24 points of it the receive interrupt), `read` 8% and `epoll_wait` 3%. Valkey pays the same.
With the kernel at 360 ns per key, Valkey's `MGET` took 890 ns, so a server that did nothing else would reach 2.5 times, and one at the
store's roofline of 39 ns would reach 2.2 times. Twice Valkey leaves 85 ns per key for all user code. Unpipelined `GET` is 70-86% kernel time.

## Who reads the socket

| Option | Verdict |
| --- | --- |
| A goroutine per connection (before) | Each request paid a read that fails with `EAGAIN`, a clock system call, a timer, a pooled buffer and a goroutine switch, and a single key paid each of its cache misses in full. |
| The same, skipping the failed read | Not built. Each `Read` of the runtime first discards earlier notifications, so skipping it loses wake-ups. |
| The same, yielding once so that a leader prefetches for all | Not built. Two goroutine switches per request, through the global run queue. |
| An epoll loop for everything | Not built then, for fear of a second implementation of misses, large commands, back-pressure and the drain. It [later replaced](connection-loop.md) the goroutines. |
| A loop that serves hits of *parked* connections, and resumes the goroutine for anything else | Chosen (`multiplex`, `resp/hit_loop.go`). |

The loop calls the same parser and executor as the goroutine. It reads and writes through the connection's wrappers, with the socket at
the bottom switched to non-blocking, so TLS and idle timeouts need no second path: `crypto/tls` survives a read that times out, and a
write never fails, because the socket keeps the remainder for the goroutine. The loop's epoll descriptor is itself waited for by the Go
runtime, so on one core every round ends with a poll for log records and peer replies.

## Each change by itself

| Change | Before | After | Measure |
| --- | ---: | ---: | --- |
| The loop (f0e900f) | 12.5 | 9.5 | µs of CPU per unpipelined `GET`; Valkey 9.9 |
| | 754, 653 | 717, 632 | ns per key, `MGET` and depth 32 |
| `epoll_wait` as a raw system call, which does not wake the runtime's monitor thread (c1a2f59) | 75.8, 24.1 | 49.9, 19.9 | µs per request at 5,000 and 30,000 requests/s; Valkey 36.9, 17.6 |
| CRC-16 eight bytes at a time; the check for repeated keys reuses the lookup's hash (90e652b) | 2.7%, 2.1% | 2.0%, 1.2% | share of `MGET`'s profile: slot; hashing and that check |
| A short loop for each pointer on the way to the bucket, and a stage for overflow buckets (9772205) | 0.80-0.91 | 0.70 | user / kernel time, `MGET` |
| A table of headers, a loop for small values, and no parsing of a pipeline's repeated command name (9772205) | 0.70-0.77, 0.99-1.01 | 0.66-0.69, 0.87-0.91 | user / kernel, `MGET` and depth 32 |
| Lookup groups of 80 instead of 32 | 0.75-0.85 | 0.71-0.76 | user / kernel, `MGET` |
| Groups of 128, gathering 96 keys (6ad7e04) | 0.74-0.78 | 0.68-0.73 | user / kernel, `MGET` |
| A prefetch stage for the table of cell sizes (6ad7e04) | 0.70-0.74 | 0.69-0.70 | user / kernel, `MGET` |
| An output buffer of up to 1 MiB in the loop | 246, 11.7, 0.98 | 351, 28.8, 1.50 | thousand keys per CPU-second at 4 KiB, 64 KiB and 1 MiB |

Large values were the worst gap, at 0.37 and 0.45 times the best peer: any value over 32 KiB went through the reply queue, which allocates a copy.

## What did not help, and wrong guesses

- I expected the loop to lift `MGET` most. It gained 5% there, because a request of 24 keys already amortized its goroutine.
- The store's own benchmark hid the largest cost. There the directory (256 KiB) and the cell sizes (60 KiB) stay in the cache. In a server the kernel and
  the values displace them between batches, and `findLeaf` alone took 52-72 ns per key, more than the bucket and the cell together.
- Building a `Result` as a composite literal stalled on store forwarding: 30% of `ReadLocal`'s samples were on one instruction.
- A parked socket is in two epoll sets, the loop's and the runtime's. Removing it from the runtime's, in an experiment that could not resume a
  connection, gave 706 against 724 ns per key and 10.6 against 10.8 µs per request. That does not pay for a second implementation of blocking I/O and deadlines.
- On four cores the node used 3.2-3.5 of them, and I suspected that no thread polls while a loop serves a round. Yielding before each long round, which wakes one (the commit
  "Let another thread poll while a loop serves a long round"), gave 3,957 against 4,094 thousand keys/s at depth 32 and 256 against 264 unpipelined. It was removed.
- Profile-guided optimization: user / kernel 0.72-0.75 against 0.74-0.77, for a build of 77 s. Not used.
- Less aging in the eviction policy (40 instead of 48 per refetch) moved the loop trace from -0.97 to -0.85 points against otter, and cost 0.4 to 0.9 points on
  the four shifting traces. It stays at 48.

## What remains

User time is spread thin. Waiting in the prefetch loops is 15% of it, decoding and validating entries 12%, the two copies 6%,
and nothing else is much above 5%. Only fewer or cheaper socket writes would move `MGET` much further,
and it ends at 1.4 times Valkey: the ratio moved between 1.2 and 2.3 with the machine's load and the data set, more than any one change moved it.

## Four cores: waiting in `epoll_wait`

Unpipelined `GET` cost about what memcached's does (77.5 against 86.4 thousand keys per CPU-second, 84% of it kernel time), but the node used 3.1 of its four cores and
memcached 3.9. Each memcached thread waits in its own `epoll_wait`, while every idle loop was woken through the runtime's one poller.
The figures are thousand keys/s on uniform keys, 300,000 items, median (range) of three alternating runs on a contended host.

| How an idle loop waits | Unpipelined `GET` | Depth 32 | `MGET` |
| --- | ---: | ---: | ---: |
| In the runtime's poller (before) | 263 (256-282) | 4,793 (3,055-5,027) | 4,168 (4,122-4,665) |
| In `epoll_wait` until it is idle for 1 ms | 359 (327-372) | 5,952 (5,813-6,158) | 4,672 (2,563-5,484) |
| In `epoll_wait` for 1 ms after a round of four connections, unless it resumed a goroutine (97051c7) | 327 (275-332) | 5,573 (5,538-5,633) | 4,632 (4,395-5,006) |

The second row was level with memcached (335 against 331 in another run). It was rejected because four such loops never enter the scheduler, so log records and
resumed connections would wait for preemption, which takes 10 ms. The third is chosen, and is off with one processor. A later, noisier run gave it only 209 (113-300) against 194 (173-230).
At 160,000 requests/s its p99 was 2.9 against 1.4 ms in one set of seven runs and 2.8 against 3.7 ms in another, so its effect on latency is unresolved.
Yielding once before the wait, to wake another poller, gave 257 (210-264) in the noisy run, and 239 (146-293) with a threshold of 16 connections; neither was distinguishable, or kept.

## The tail while donating or writing a snapshot

Steal time made p99.9 useless here: the same donor code gave 2.0 and 7.5 ms in one comparison. I therefore sampled the node's core at 10 kHz with `perf`, under 15,000 `MGET`s a second
on 3M entries, and counted *stalls*: runs of the node's samples outside the read path. The unit is stalls per CPU-second of serving reads; two figures are two sets of three runs.

| Node | 0.5 ms or more | 1 ms or more | 2 ms or more | MB/s |
| --- | ---: | ---: | ---: | ---: |
| Only reads, and the benchmark's scrapes of `/metrics` | 14, 17 | 5, 6 | 3, 3 | |
| Snapshot in blocks of 256 KiB (before) | 267, 246 | 74, 68 | 21, 22 | 23.1, 21.9 |
| Blocks of 64 KiB | 113 | 53 | 11 | 21.5 |
| The same, with a block's own time counted toward the rate (chosen) | 125 | 66 | 19 | 26.5 |
| Donating, one scan per chunk (kept) | 119, 76 | 15, 11 | 6, 5 | 50.5, 37.4 |
| Donating, the scan in steps of 64 KiB (77fe285, removed) | 134 | 19 | 6 | 33.5 |

The suspicion was half right. Smaller blocks halve the short stalls, and p99.9 was lower in all three comparisons (9.0 to 8.5, 9.6 to 5.4 and 11.3 to 6.2 ms), though within the noise. The long stalls remain. The largest
parts of what is left are each partition's `fdatasync` and file creation, about 40% of the stalled time, which the kernel runs on the node's only core. Start-up from blocks of 64 KiB took 344 (335-470) ns per entry, against 401 (237-467).

A donor's stalls are 30% scan, 17% TLS and the socket write, and 5-9% encoding. Steps left the last two whole, and a late timer's rate credit merged steps again. Chunks of 32 KiB gave no
measurable gain (p99.9 of 4.0 against 5.3 ms, with ranges of 3.5-12.9 and 1.0-8.6), and with one chunk per partition in flight they would divide the rate across regions by eight.

## Large values

The bottleneck is the two copies in user space: out of the store, where the sequence lock validates the copy, and into the output buffer. `memmove` is 22% of the node's time at 64 KiB and 25% at 1 MiB.
The peers pass their stored value to the kernel, and spend 2-10% in user space against Lodestar's 32-35%. Sending from the store would need entries that stay pinned during a write, and
skipping the second copy would need a vectored write through the connection's wrappers. Neither was built; [large-values.md](large-values.md) has the later work.

## A second pass at `MGET`, one connection and the tail

These trials switched variants inside one process, as [large-values.md](large-values.md#measuring-a-few-percent-on-a-busy-machine) describes. None was kept.
The kernel is 63% of `MGET`'s time, so twice Valkey would need three quarters of all user time to go, and no user function is above 6%.

| Trial | CPU time per key | Verdict |
| --- | ---: | --- |
| `recvfrom` and `sendto`, which skip the file layer | -0.7% to -1.9%; unpipelined -2.2%; one connection 0 | At the method's limit, and `/proc/PID/io` would no longer count messages. |
| Non-temporal prefetches of cells, or of cells and buckets | -0.9% to +0.5% | The values do not displace enough to matter. |
| Reading 240 or 720 keys' connections before the first write | -1% to -2% | It delays the first reply. |
| Not recording reads for eviction, as a bound | -2% | No room there. |

With one unpipelined connection, I expected the gap to be the six system calls per request, against Valkey's three. Most of it is the benchmark's 1,000 writes/s, each of which wakes the node for the origin
and the log and adds to a change file. The node does 33.3 (30.7-36.2) thousand reads per CPU-second with them and 49.7 (41.2-56.5) without; Valkey does 43.9 and 52.3, and memcached 53.9 and 58.0.

A goroutine in a system call keeps its processor until the runtime's monitor has seen it there twice, and on a busy node the monitor looks every 10 ms. On one core, `fdatasync` therefore stops reads
although the core is idle. The figures are µs for `MGET` at half the node's peak, during a full snapshot: the medians of three invocations on an idle machine.

| Flush | p99 | p99.9 |
| --- | ---: | ---: |
| Ordinary system calls (kept) | 2,741, 2,896, 3,324 | 5,823, 4,404, 6,650 |
| Releasing the processor first (747eb2e, removed) | 2,366, 1,369, 2,064 | 5,818, 4,489, 5,280 |

It lowers p99 by about 30%, but needs two internal functions of the runtime, and leaves p99.9, which was 4.0 to 6.8 ms in the same runs without a snapshot. In a profile without one, the node's own stalls of 2 ms or more were
a garbage collection, appends to change files and scrapes of `/metrics`. A second processor on the one core was worse: p99 without a snapshot rose from 265 (167-3,602) to 1,923 (1,669-2,607) µs on a busy machine.

## Where a node's memory goes

At a limit of 4 GiB, ten overwrites leave 28.8M entries: 86.3% of the store's limit and 78.4% of the node's. `PlanMemory` reserves 374 MiB, or 9.1%: 128 for client buffers, 128 for the
working heap, 85 for existence filters and 33 for the executable. Reaching 85% would leave 62 MiB for all four. They bound what clients and misses can make the node allocate, so lending them to the store would need it to give pages back under load.
Only the filters' reserve has slack: 28.8M keys need 45 MiB. Trimming it would gain 0.8 points, but a node that owns more keys than it can hold would lose filters, and send reads of absent keys to the origin. It is unchanged.

| Entries | Store, B per entry | Process, B per entry | Outside the store | Go heap goal |
| ---: | ---: | ---: | ---: | ---: |
| 3M | 15.3 | 36.6 | 64 MB | 39 MB |
| 30M | 13.2 | 18.2 | 150 MB | 251 MB |

By their sizes, filters are 1.6 B per entry (49 MB at 30M) and the executable at most 35 MB, which leaves about 66 MB of Go heap and runtime. The filters are in the heap, so `SetGCPercent(400)` allows four times their size
in garbage, and a node that runs longer than this benchmark can grow to that goal. The garbage stays within the reserve and displaces no entry. Moving the filters out of the heap would lower resident memory; that was not tried.

## Beside 2,000 writes of distinct keys a second

`go run ./bench read-cost` measures one core with 64 connections. I expected the writes to explain the gap to the targets. At depth 32 they are about 6% of the process;
system calls are 48%, `ReadLocal` 31%, and RESP about 12%, with no function above 6%. [connection-loop.md](connection-loop.md) has the two changes that gained 2-3% each.

| Keys per CPU-second, against the best peer | Depth 32 | `MGET` | Unpipelined |
| --- | ---: | ---: | ---: |
| Target | 2 | 1.6 | 1 |
| 3M keys, a machine of its own on a contended host | 1.77 | 0.92 | 0.92 |
| 15M keys, the same | 2.88 | 1.22 | 0.86 |
| 3M keys, a busy shared machine | 1.59 | 1.63, 1.44 | 1.25 |

Valkey alone varied by a factor of two within one of these comparisons. Beside the two `MGET` runs of the last row, the goroutine design of 17bbe9b was 4% and 21% ahead, with overlapping ranges.
In their profiles system calls are 59% and 58%, which puts the difference near 3%.

At 8d9a699, against Valkey 9.1.0 on a machine of its own (`--duration 1s --repeats 5`), in thousand keys per CPU-second:

| Keys | Server | Depth 32 | `MGET` | Unpipelined |
| --- | --- | ---: | ---: | ---: |
| 3M | Lodestar | 1,484 (1,150-1,774) | 917 (805-1,423) | 70.6 (65.8-73.1) |
| | Valkey | 766 (666-1,030) | 743 (644-1,296) | 71.1 (69.2-72.8) |
| | Ratio | 1.94 | 1.23 | 0.99 |
| 15M | Lodestar | 1,130 (1,091-1,225) | 1,131 (986-1,234) | 104 (101-115) |
| | Valkey | 399 (284-640) | 850 (782-967) | 103 (93.8-109) |
| | Ratio | 2.83 | 1.33 | 1.01 |

No change was aimed at these ratios in between, so the differences from the table above are probably noise. In a saturated node's profile, the connections to the origin and the log are about
4% of `MGET`'s time and 5% of unpipelined `GET`'s, half of it the TLS write of each batch. System calls are 61% of `MGET`, so going from 1.33 to 1.6 would take 43% of all user time.

Two trials alternated whole fleets 100 times for 100 ms each, with a generator that checks only reply lengths. The figures are median gains, and every interquartile range includes 0. Neither was kept.

| Trial | Depth 32 | `MGET` | Unpipelined | Its cost |
| --- | ---: | ---: | ---: | --- |
| A batch of writes per 2.5 ms instead of 125 µs | +0.1% | -0.6% | +1.2% | Write latency |
| `recvfrom` and `sendto`, again | +0.7% | +1.7% | +2.5% | `bench forward` could not count socket writes |
