# The RESP hit path: an epoll loop and one lookup for many connections

## Problem

The targets on one core are twice the best peer's keys per CPU-second for pipelined `GET` and 24-key `MGET`, and at least its
rate without pipelining. The first run of `go run ./bench reads` (1bdca28, 15M entries, Zipf 0.99) gave 1.36 times Valkey for `MGET`
and 0.83 times for unpipelined `GET`.

The trials below ran on one core of a shared machine with a load average of 15 to 140, where the same binary varied by a factor of
two within minutes. Pairs were therefore alternated every 200 to 300 ms, and user time was compared as a ratio to the same
profile's kernel time, which a change to user code does not alter. [Performance](../docs/performance.md) has the final figures.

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
| An epoll loop for everything | Not built. Misses, large commands, back-pressure and the drain would all need a second implementation. |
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

The tail while donating or writing a snapshot is probably their 256 KiB steps, during which the only core serves nothing. Smaller steps were not tried: a recipient has one chunk
per partition in flight, so they would slow recovery across regions. Values of 64 KiB and more are still copied twice before the kernel copies them.

A node's limit cannot be 85% live data on the base data set. Entries of 117 bytes with 16 bytes of overhead are 88% live at best, and `PlanMemory` sets aside 16% of a 2 GiB
limit for the executable, the Go heap, client buffers and existence filters. Lending those reserves to the store would need the store to give pages back under load.
