# The roofline of a node's reads, and prefetching in steps

## Problem

Per CPU-second, a node read 1.05 times as many keys as Valkey with `MGET` of 24, and 1.5 times as many with `GET` at depth 32. The targets are 2 and 2.5.
[hit-path.md](hit-path.md) had estimated the kernel's part from profiles. Nothing measured what any server could reach.

Figures are from a 32-core AMD EPYC virtual machine that ran nothing else, over loopback without TLS, against Valkey 9.1.0. Its host has other tenants, and one server's runs differ by up to 40%.
"Intel" is a busy shared Xeon. Profiles sample a timer, so cache misses were not counted.

## The limit

`go run ./bench read-cost` now includes a server that calls `epoll_wait`, `read` and `write`, and nothing else. It parses nothing, looks nothing up and gets no writes, and its constant reply has the real one's size.
The cells are thousand keys per CPU-second before the change below: the median (range) of three or five alternating runs of about 0.5 s.

| Load, on 3M keys at Zipf 0.99 unless stated | System calls only | Valkey | Lodestar | Limit / Valkey | Lodestar / Valkey |
| --- | ---: | ---: | ---: | ---: | ---: |
| `GET` at depth 32 | 3,795 (3,029-4,029) | 1,021 (691-1,068) | 1,438 (1,214-1,703) | 3.7 | 1.41 |
| The same, 15M keys | 3,494 (3,434-3,930) | 457 (418-496) | 1,376 (1,249-1,402) | 7.6 | 3.01 |
| `MGET` of 24 | 2,891 (2,783-3,093) | 1,311 (1,278-1,356) | 1,388 (1,236-1,516) | 2.2 | 1.06 |
| The same, 15M keys | 2,184 (1,840-2,528) | 931 (508-1,047) | 1,086 (921-1,128) | 2.3 | 1.17 |
| The same, uniform | 2,357 (2,070-2,917) | 945 (914-1,262) | 1,421 (1,181-1,492) | 2.5 | 1.50 |
| The same, 16 B values | 2,895 (1,846-3,017) | 1,246 (828-1,386) | 1,519 (1,415-1,804) | 2.3 | 1.22 |
| The same, 450,000 values of 1,000 B | 1,983 (1,725-2,093) | 859 (722-933) | 895 (841-898) | 2.3 | 1.04 |
| The same, 60,000 values of 8,000 B | 514 (376-633) | 166 (143-217) | 245 (210-284) | 3.1 | 1.48 |
| `MGET` of 6 | 621 (555-626) | 478 (409-500) | 367 (358-422) | 1.3 | 0.77 |
| `MGET` of 200 | 14,483 (12,336-16,229) | 1,570 (1,446-1,670) | 2,681 (2,404-3,098) | 9.2 | 1.71 |
| Unpipelined `GET` | 130 (122-133) | 102 (100-106) | 95.5 (83.6-100) | 1.3 | 0.94 |

A request costs the kernel about 8 µs, nearly whatever its size. It is two packets, with no separate acknowledgement, and the `write` also runs the client's half of TCP.

## Where the time goes

The shares are from `perf` on a saturated node, and the nanoseconds apply them to the first table's 720 and 695 ns per key.

| Part | `MGET` of 24 | ns per key | Depth 32 | ns per key |
| --- | ---: | ---: | ---: | ---: |
| The kernel, for clients | 55.1% | 397 | 48.8% | 339 |
| The store: index, cell, copy, validation, usage | 19.8% | 143 | 21.5% | 149 |
| The loop and each connection's turn | 7.1% | 51 | 7.5% | 52 |
| Parsing, results, reply order and encoding | 6.9% | 50 | 9.6% | 67 |
| The 2,000 writes/s: origin, log and TLS, with their system calls | 5.3% | 38 | 4.9% | 34 |
| Hash, slot and proof | 5.0% | 36 | 6.5% | 45 |
| **The target allows in all** | | **381** | | **392** |
| **The system calls alone take** | | **346** | | **264** |

**That is what stands in the way.** Twice Valkey leaves `MGET` 35 ns per key beyond the system calls, and about 90 ns in runs where Valkey was slower. Moving one bucket and one cell with no other work takes
[39 ns](hit-path.md#roofline), and the writes take 38. The pipelined target leaves 128 ns, against about 430 today, and the same two take 73 of them. With 15M keys Valkey is slower, and that target is met.
A node is at about twice the time of the system calls for `MGET`, and 2.6 times at depth 32.

## Options

A gain of 2% cannot be seen in the rates above. So old and new code alternated in one process, batch by batch, with 32 KiB of the cache displaced in between. The same code against itself gave 0.99 to 1.00.
A cell is the new median time over the old, for batches of 96 keys among 3M with the base data set's sizes.

| Change to the store's `GetBatch` | AMD, Zipf | AMD, uniform | Intel, Zipf | Intel, uniform | Verdict |
| --- | ---: | ---: | ---: | ---: | --- |
| Prefetch in steps of 8, between the reads | 0.89 | 0.75 | 0.99 | 0.97 | **Chosen.** Three more runs on AMD gave 0.89, 0.97 and 0.99, and 0.78, 0.78 and 0.79. |
| Steps of 4 | 0.93 | 0.73 | 1.04 | 0.98 | More calls |
| Steps of 16 | 0.89 | 0.87 | 1.00 | 1.00 | |
| One loop for short entries, with its own key comparison (750580f5, removed) | 0.91 | 0.91 | 0.94 | 0.95 | Under 2% of the node, for a second copy of the decoding and the validation |
| The same, copying in blocks of 32 bytes | 0.91 | 0.93 | 0.91 | 0.98 | 1.13 on Intel with other value sizes |
| Record usage after the batch, without branches (9ef91b9a, removed) | 0.97 | 1.03 | 0.94 | 1.02 | No net gain |

The store had requested all of a batch's cells in one burst, up to 768 prefetches. On AMD the first copy of a value then took four times as long as the second, so it was still waiting for memory; presumably
the processor drops prefetches when its miss buffers are full. On Intel the time was in the prefetch loop instead. I nearly discarded the steps after measuring only there.
They cost nothing for one key or for values of 4 KB (0.98 to 1.03), gain 2-7% for 1 KB, and lose 2-6% on Intel in batches of 24.

The store is a fifth of the node, so I expect 0-5% overall. Whole nodes, alternated 12 times for 300 ms, cannot resolve that:

| Thousand keys per CPU-second | Before | With the steps |
| --- | ---: | ---: |
| `MGET` of 24 | 1,167 (943-1,613) | 1,227 (1,035-1,451) |
| The same, uniform | 1,118 (908-1,334) | 1,261 (1,079-1,378) |
| The same, 1,000 B values | 774 (705-1,016) | 922 (734-1,216) |
| `MGET` of 200 | 2,824 (2,469-3,681) | 2,708 (2,442-3,835) |
| `GET` at depth 32 | 1,201 (1,115-1,561) | 1,323 (1,141-1,652) |

Three more runs of `read-cost --items 1000000 --repeats 3 --duration 1s`, with both builds in each, met a busier host. Their higher ratios to Valkey are mostly Valkey's loss, not this change's gain.

| Medians | System calls only | Valkey | Before | With the steps |
| --- | ---: | ---: | ---: | ---: |
| `GET` at depth 32 | 3,263, 2,490, 3,725 | 718, 651, 1,073 | 1,276, 1,224, 1,462 | 1,462, 1,410, 1,749 |
| `MGET` of 24 | 2,844, 1,851, 2,746 | 1,299, 688, 967 | 1,087, 952, 1,511 | 1,563, 945, 1,436 |
| Unpipelined `GET` | 107, 101, 134 | 83.8, 78.9, 85.2 | 94.2, 67.6, 76.1 | 104, 76.5, 94.9 |

The last row shows the noise: the steps cannot have gained 10-25% where the store is a few percent of the time.

Finding a key's hash tag without branches (e4146fce, removed) took hash and slot from 26.7 to 23.4 ns for the base keys, and from 25.5 to 32.0 ns for keys without a tag.
`io_uring` was not built. The entry, descriptor and polling code that it would skip is about 5% of the profile; the rest of the kernel's time is TCP.

## In a gateway

| Share of a one-core gateway, 8 items at Zipf 0.99 | `MGET` | 24 pipelined `GET`s |
| --- | ---: | ---: |
| The kernel, for clients | 32% | 22% |
| The kernel, for nodes | 19% | 19% |
| Routing, and delivering results | 26% | 24% |
| Queueing and sending pending replies | 9% | 21% |
| The loop and each connection's turn | 7% | 7% |
| Near cache | 4% | 3% |
| Parsing, order and encoding of hits | 2% | 2% |

Each `GET` behind a miss has its own reply in three allocations, which are cold when it is queued and again when it is sent. Prefetching them two commands ahead (858ae10c, removed) took that share from 17.7-18.5% to 14.9-15.8%
in five alternating runs. The rate showed no gain: 429 (338-440) before and 424 (365-490) after, in thousand keys per CPU-second. One reply for a run of `GET`s would cost what `MGET` does. It was not built, because
errors, memory limits and the slow log are per command.
