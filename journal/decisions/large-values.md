# Reading large values

## Problem

From 64 KiB, `GET` ran at 0.6 of the best peer per CPU-second, and [the first profile](hit-path.md#large-values) blamed two copies in user space. That was half right.

| Share of the node's time | 64 KiB | 1 MiB |
| --- | ---: | ---: |
| Copy out of the store, which misses the cache | 15% | 17% |
| Copy into the output | 4% | 8% |
| Kernel | about 70% | 71% |

The peers pay the first copy's cache misses too, inside the kernel's copy. With no user time at all, the roofline is about 1.4 times the starting rate. The benchmark also hid a worse
gap, because no request exceeded the loop's buffer of 1 MiB. A deeper pipeline went through the reply queue, with a clone and three writes per value, at 0.5 of the best peer.

## Measuring a few percent on a busy machine

Whole runs varied by 20% or more. A trial build therefore switched between variants every 3 ms inside one serving process, and divided each slice's CPU time per key by that of the unchanged
code in the same round. A figure is the median of 200 to 1,800 such ratios. A second copy of the unchanged code scored within 1.2% of the first, except at 1 MiB (3.4%) and with one connection (1.9%).

## Each change by itself

Changes in CPU time per key, by that method:

| Change | 1,000 B | 4 KiB | 16 KiB | 64 KiB | 1 MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| Prepare only as many lookups as the last call's mean size lets fit in the reader's buffer | | -11%, -12% | | | |
| Prefetch the whole next chunk, not six lines of it | | | | -7% | -5% |
| Those two together | -3% | -16% | -17% | | |
| On top of them, prefetch the rest of each cell and each first chunk | -4% | -2% | -4% | | |
| Read the value straight to its position in the output | | | | -3%, -4% | -19% |
| All of them | -7% | -17% | -20% | -10% | -24% |

- The reader hashed and prefetched up to 128 keys, copied the 12 values of 4 KiB that fit, and did the same for the rest: quadratic work, which no profile line named.
- A value's position follows its header, whose length depends on its size. The previous value's size predicts it, and a wrong prediction costs the copy that was made before.
- Prefetching only each first chunk's six lines gave 4% at 4 KiB alone, and nothing beside the whole next chunk. Two values ahead was no better than the whole batch.
- A dedicated assembly loop for whole chunks was no faster than the existing two.

A fourth change gives a connection's goroutine a pooled output buffer of 288 or 1,056 KiB, from optional memory, after a large value did not fit. In three alternating runs it took 64 KiB at depth 32 from
23.4 (22.9-24.6) to 34.6 (32.0-35.4) thousand keys per CPU-second, and 1 MiB at depth 8 from 1.96 (1.94-2.20) to 2.81 (2.77-2.96).

## Old against new

Thousand keys per CPU-second: the median (range) of six invocations' medians, of three alternating runs each. Four benchmarks shared an otherwise idle machine.

| `GET` | 56e45f9 | 7e7ac46 | Best peer |
| --- | ---: | ---: | ---: |
| 4 KiB, depth 32 | 335 (299-372) | 398 (307-465) | 301 |
| 64 KiB, depth 2 | 28.0 (24.3-31.8) | 26.6 (22.7-33.7) | 36.2 |
| 64 KiB, depth 32 | 18.6 (13.6-21.5) | 26.8 (22.3-29.7) | 36.0 |
| 1 MiB, unpipelined | 1.61 (1.50-1.86) | 1.78 (1.57-1.88) | 2.37 |
| 1 MiB, depth 8 | 1.38 (1.20-1.46) | 2.07 (1.52-2.20) | 2.76 |
| `MGET` of 24 small values | 1,486 (1,401-1,596) | 1,472 (1,327-1,578) | 1,079 |

The gain at 64 KiB and depth 2 does not show there, and that at 1 MiB is less than half of what the slices gave. The other benchmarks' copies may have used up the memory bandwidth; that was not checked.
Alone, 25 alternating runs of 300 ms at 64 KiB and depth 2 gave 32.0 (28.6-37.1) before and 34.8 (30.1-44.6) after.

## Not built

| Option | Reason |
| --- | --- |
| A vectored write from the reader's buffer | It saves the same copy, but not under TLS, and a value is valid only until the next lookup, so each needs its own write. |
| A vectored write from the store, with the key's tag pinned | It moves the first copy's cache misses into the kernel, and saves only the kernel's present copy: 4% of the time at 64 KiB and 21% at 1 MiB. Pointers would leave the store, the writer would wait for sockets, and TLS would gain nothing. |
| Sending optimistically and validating afterwards | A conflict would already have sent another key's bytes. |

An `MGET` whose reply exceeds the output buffer still goes through the reply queue, because a refusal must be able to replace all of it.
