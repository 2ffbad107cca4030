# Warm-up and peer reads on several cores

## Problem

Four cores warmed a node no faster than one, because decoding, hashing, the first touch of memory and the insertion all ran in the event loop. The target is three times.

## Steps

`bench recovery --no-recovery-peer --recovery-cores N`: one donor, one TLS connection. Each row compares its own two builds.

| Change | Entries, machine | Cores | Before, s | After, s |
| --- | --- | ---: | --- | --- |
| Decode, validate, hash and prefault on other goroutines | 9M, idle | 1 | 3.84, 3.54, 3.41 | 3.68, 3.64, 3.13 |
| | | 4 | 3.71, 3.77, 3.98 | 2.95, 2.84, 2.84 |
| Read the next chunk while the last waits for its turn; skip keys that the filter has | 6M, busy | 1 | 2.06 (1.96-2.94) | 2.14 (1.54-2.93) |
| | | 4 | 1.90 (1.76-1.90) | 1.45 (1.35-1.71) |
| Insert without reserving memory when the leaf and the class have room | 6M, busy | 4 | 1.45 (1.35-1.71) | 1.35 (1.18-1.41) |

All steps together, alternating, with 9M entries on an idle machine. **Four cores are 1.1 to 1.3 times as fast as one, not three.** Each entry costs about 1.7 times the CPU time on four.

| Cores | First release, s | a8264d3, s |
| ---: | --- | --- |
| 1 | 3.48, 2.92, 2.55 | 2.82, 3.01, 2.75 |
| 4 | 3.91, 3.82, 3.54 | 2.64, 2.33, 2.21 |

**Wrong guess: workers are enough.** The connection's reader needed the loop's mutex to hand a chunk over, so it waited for each install, and the loop then waited for the decoding. The pipeline held one chunk.

## What remains

Each serial stage, in ns per entry on 4 cores, against about 330 for a whole recipient on one:

| Donor's scan | Donor's TLS and writes | Recipient's reads and TLS | Install |
| ---: | ---: | ---: | ---: |
| 95 | 105 | 125 | 140 |

Three times needs all four under about 100, and so several connections per donor as well as parallel installs.

| Parallel install | Objection |
| --- | --- |
| A store per group of partitions | Their memory is fixed, and a node's 30 partitions divide unevenly. |
| Workers build leaves, and a turn links them | A second path into the store, which must repeat the fences as exceptions. Alone it would gain 140 against 125. |

On one-core virtual machines the first touch of memory was 41% to 48% of a recipient's process, about 400 ns per entry. Compression does not reduce it, which is why text values gain less than their bytes suggest.

## Peer reads

The answering node now serves hits outside its loop, in batches whose cache misses overlap. Its keys per CPU-second, in `bench forward` on one core of a busy machine:

| Read | Offered keys/s | Before | After |
| --- | ---: | ---: | ---: |
| Forwarded | 15,000 | 240,000 | 300,000 |
| | 200,000 | 662,000 | 985,000 |
| From another region | 15,000 | 245,000 | 351,000 |
| | 200,000 | 634,000 (611,000-701,000) | 772,000 (625,000-1,148,000) |

**The asking node does not scale.** Saturated, it fetched 160,000 to 217,000 keys/s on one core and 209,000 to 265,000 on four. Its loop's profile is flat: fills, fences, timers and replies.
Three times would need a loop per group of partitions, or a relay beside the fills that repeats their rules. Neither was built. The Go client and gateways do not use this path, because they take a miss to a warm owner themselves.

Installs have since become parallel; see [the workers](workers.md).
