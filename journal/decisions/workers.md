# Workers inside the event loop's turns

## Problem

One event loop installed every chunk, snapshot block and log record, and scanned for every donor request and snapshot. Four cores warmed a node 1.1 to 1.5 times as
fast as one, and loaded a snapshot more slowly than one ([earlier steps](multi-core-warm-up.md)). The store had one writer, and its 32-bit cell IDs ended at 64 GiB.
`cache.Node` had 110 methods, and five adapters that each embedded all of it.

## Roofline

CPU time on one core of an idle AMD EPYC virtual machine, for 9M entries:

| Work | ns per entry | Bound on 4 cores | On 8 |
| --- | ---: | ---: | ---: |
| Recipient: TLS, decoding, page faults, install | 330 | 0.74 s | 0.37 s |
| Donor: scan, copy, TLS | 190 | 0.43 s | 0.21 s |
| Loading a snapshot | 205 | 0.46 s | 0.23 s |

A transfer also spends its first 0.3 s at the initial rate, in case clients arrive, and the start takes about 0.1 s. That bounds the gain at 2.9 times on four cores and 4.3 on eight.
One connection costs 125 ns per entry on one thread, so it bounds the gain at 2.2 however the install is divided.

At the reference load, 150,000 records/s take about 5% of a core, hits take no turn, and gateways send a cold node's misses to warm owners. Bulk work is therefore what fills the loop.

## Options

| Option | Verdict |
| --- | --- |
| An event loop per worker, each with its own links | Not built. Head queries, pings and batches would grow with the workers. |
| An event loop per worker, with shared links | Not built. It is the only option that also spreads misses. A fill reads its link's state and batch in about 20 places, so each needs a copy of that state and an outbox. Heads, gaps, the lease, the miss limit and the order of writes become messages between loops, each a new race in I3 to I5, and one core would pay for them too. |
| Workers run between the turns, and stop for each | Not built. It needs no barrier, but a chunk would be installed in pieces with turns in between, and every turn would wait for every worker. A donor's scan cannot stop within a leaf. |
| Workers run in parallel within a turn (chosen) | Other turns see a whole section or none, so no invariant, message or file changes, and the simulation only draws the workers' order. The cost is a barrier. |

**What stays serial:** fills, writes, scans of the origin, and all sending. A node that fetches most of its keys itself is still limited to about 250,000 per second.
For the same reason the hits of other nodes are still answered outside the turns. That path is 1.2 to 1.5 times cheaper on one core, and no worker replaces it.

## One install path

`Install` is the same function in a section. Of all that it changes, only a key's fill, its hot copy and a filter's growth concern other partitions. A key with a fill, a copy or a full filter is
installed after the section, with the fence that it had. None of the three ends during a section, so a key's records keep their order. A discard ends the section.
Assertions at the shared state catch a missing case in the simulation, which has no data race to detect.

## The store

| Option | Verdict |
| --- | --- |
| A store per worker | A batch of reads would split by store, and lose its overlapped cache misses. Memory is fixed per worker. |
| One mapping, with 64-bit cell IDs | A bucket would hold 6 slots instead of 11. |
| One store, with a segment per worker (chosen) | A partition's directory points to its segment, so a batch of reads spans them. Each addresses 64 GiB. |

A pool grants each segment a prefix of its own mapping. To give memory back, a segment moves the cells of its last page. A prefix needs no holes in the mapping, which
would each have split a huge page and a kernel mapping, and a later process could adopt it by its length. The same step replaces the release of arbitrary pages to the heap.
In a full store, pages move to the segment with the highest turnover, unless the lender's next victims are read more often. Without that exception, unread writes to one hash tag would evict another worker's working set.

**Wrong guess:** address space is free. Each mapping was writable, which strict overcommit and `RLIMIT_DATA` count in spite of `MAP_NORESERVE`, so a node with 1 GiB and 12 workers
did not start under `ulimit -d` of 8 GB, as 774188c did. Only the grant is now writable, in steps of an eighth of a share. The rest stays readable for stale cell IDs.

**Cost:** 4.5M entries that fit in 1 GiB with one worker lost 134,000 to 177,000 with 12. Each segment has its own partly used pages, and descriptors for the whole limit.

## Filling the sections

Sections were at first no faster than one worker. With two cores, 1.5 tasks per section took as long as they did in sequence. Go woke three idle cores after 40, 80 and 200 µs,
against a task of 400: it wakes them one after another, and keeps the newest goroutine from being stolen. Loading 9M entries on 4 cores of a busy machine, median and range of five:

| Design | Time, s | CPU, ns/entry |
| --- | --- | --- |
| A worker per core | 1.26 (1.10-1.37) | 336 |
| Helpers poll for 200 µs between sections (rejected; 5c575d01) | 0.89 (0.83-1.11) | 268 |
| The same, without touching pages ahead | 1.06 (0.89-1.71) | 324 |
| Polling, and two workers per core | 0.87 (0.80-0.90) | 280 |
| Two workers per core, no polling (chosen) | 0.85 (0.80-0.96) | 241 |

Each chunk arrives in a turn of its own, so `Defer` would give sections of one task. `DeferBatch` lets the waiting turns run first, as a group commit does.

**Wrong guess:** touching pages ahead is free on one core. It raised a snapshot's load there from 1.86 to 2.33 s, so one worker does not do it.

## Results

f860bfb2 against 63108c61, alternating on an idle 32-core machine, three runs each. The first two are `bench recovery --no-recovery-peer --items 3000000 --recovery-cores N`, the second with `--recovery-from-disk`.

| 9M entries, s | Cores | Before | After |
| --- | ---: | --- | --- |
| From a donor | 1 | 3.37, 3.44, 3.17 | 3.13, 2.82, 2.83 |
| | 4 | 2.21, 2.59, 2.48 | 1.58, 1.56, 1.89 |
| | 8 | 2.39, 2.59, 2.74 | 1.61, 1.42, 1.45 |
| From snapshots | 1 | 2.21, 1.79, 2.21 | 1.81, 1.87, 1.87 |
| | 4 | 2.42, 2.22, 2.60 | 0.97, 1.13, 1.00 |
| | 8 | 2.17, 2.13, 2.58 | 0.79, 1.02, 0.80 |

**The targets of 3.5 times one core on four, and 6 on eight, are missed:** a transfer gains 1.8 and 2.0, and a load 1.9 and 2.3. With one worker per core, a transfer took 1.92 to 2.17 s on four cores and 1.56 to 1.67 on eight.
An entry costs 1.5 times the CPU time on four cores and 1.9 on eight, probably because the core that decodes it is not the one that installs it. Under half of eight cores is busy.
The added connections were not measured apart from the workers.

**Replay first gained nothing,** and was slower on eight cores (`BenchmarkBulk`: 323 to 403 ns per record, against 228 to 289). Each install stored to the lease's shared word while that had
expired, wrote beside another worker's partition, and missed the cache in a full filter to see whether that would grow. Without those, four cores of a busy machine take 215 and 239 ns, and one 294 and 387.
A message of 256 KiB is only half a millisecond of work, of which parsing is serial, so a larger gain needs several messages per section.

**One core reads as fast as before.** `bench reads --reads-core-counts 1 --items 1000000`, `MGET` of 24, in thousands of keys/s, alternating on the idle machine:

| Trace | f860bfb2 | 7312b480 |
| --- | --- | --- |
| Zipf | 1,320, 1,369, 1,420, 1,465 | 1,346, 1,479, 1,437, 1,477 |
| Uniform | 1,209, 1,174, 1,359, 1,336 | 1,307, 1,348, 1,342, 1,398 |

**The largest store tested held 36 GiB** (`BenchmarkLargeStore -large-gibibytes 36`, which checks every entry). Under a limit of 1 TiB, 32 segments took 34.8M entries without an eviction.
Under a limit of 36 GiB, 8 segments evicted 21M entries and kept 96% of the limit live. A separate test fills the last pages that a segment can address.
