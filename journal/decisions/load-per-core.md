# The load that a core carries through a cold restart

## Problem

At the baseline's 180,000 key reads/s, the hit path was 8% of a cache node and the rest mostly wake-ups and system calls
(`overload.md`). The question was the highest load per core at which a region's cold restart stays 99.99% fresh, and what limits it.

## Method

`go run ./bench coldrestart` bisects the load; `docs/reference/performance.md` has its definition. Three ways to measure were considered.

| Option | Verdict |
| --- | --- |
| The whole scenario on a few cores | Not used. The load generator costs more than the nodes. |
| Today's generator and client against either version's servers | Not used. It hides the client's part, and the config and wire formats have changed. |
| Each version's own `lodestar verify`, with its cache nodes pinned | Chosen. `verify` starts its fleet from its own path, so the benchmark renames a pinning script over the open executable. An old commit needs no patch. |

Each version therefore brings its own load generator, and today's is cheaper. The baseline's does not count the reads that it sends late,
so its part in a failed trial is unknown. The baseline's nodes were at 68-79% of their cores in every trial.

**Roofline.** A hit is about 0.2 µs of cache misses, 0.05 µs of coding and 0.1 µs of socket copies. The 2.5% of writes, applied in three regions, add
about 0.15 µs per read. Two cores carry three regions' load, so the ceiling is near 4M keys/s, or 1.3M per core, before any transfer.

## Result

0306a5e and 0d96efc alternated on a 32-core virtual machine, four trials per search. `+` passed. Loads are thousands of key reads/s on three node cores.

| Run | Commit | Trials, with r1's fresh share from the restart | Per core | Virtual CPUs waited for the host |
| --- | --- | --- | ---: | ---: |
| 1 | baseline | 424 (89.6%), +252, 327 (99.46%), 287 (99.85%) | 84 | 242 s |
| 1 | new | 1,697 (91.6%), 1,009 (100%, but 99.17% from the kill), +778, +886 | 295 | 233 s |
| 2 | baseline | 424 (99.97%), +252, 327 (99.91%), +287 | 96 | 32 s |
| 2 | new | 1,697 (99.96%), +1,009, +1,309, +1,490 | 497 | 30 s |
| 3 | baseline | 424 (99.89%), +252, 327 (99.88%), +287 | 96 | 16 s |
| 3 | new | +1,697, 2,854 (87.4%), 2,201 (99.93%), 1,933 (99.95%) | 566 | 78 s |

The host was contended. In five of the new version's six failed trials the load generator sent reads over 100 ms late, and the nodes used 54-82% of their
cores, so its figure is a lower bound for the nodes. On a quiet host, single trials that were judged only from the restart passed at 1.8M
(twice) and once at 2.6M, and others failed at 1.2M, 2.2M and 2.6M. At 2.2M and more, those trials were far below 99% for their first 3 to 7 s, before any fault. The
cause was not isolated; first-touch page faults in the load generator are suspected. The scenario now warms up for 8 s and also judges the time from 1 s before the kill.

## Changes

| Change | Its own gain |
| --- | --- |
| Cheaper client and native server (1b7abb4), then reads that avoid a warming owner (aca6455) | Not separated in this benchmark. On a busy machine, 900,000 keys/s gave 64% fresh before, and 1.2M gave 99.92% after; the nodes used 2.0-2.1 cores in both. |
| Raw system calls (b75a02b) | Node cores at 1.2M, 1.8M and 2.6M keys/s: 2.39 to 1.71, 2.44 to 2.05, and 2.70 to 2.33. One alternating pair each. |
| Snapshots that yield, and partitions that return together (c675f94) | Not measured alone. Before it, r1's misses in three trials clustered around the end of the transfer, which is also when the first snapshot starts. |

### Where reads go while a node warms

A forwarded read costs about 3 µs and a hit about 0.4 µs. A cold node used to take its full load at that price while it installed its transfer. It now reports its
warming partitions, and the Go client reads those from a warm region, which has carried that load since the kill. One alternating pair per load:

| Reads return to the node | 2.2M keys/s | 2.6M | 3.0M | 99% local after |
| --- | ---: | ---: | ---: | --- |
| After the pass over the hottest entries (99ff796, removed in a6cfda7) | 95.31% | 82.73% | 80.35% | 8.3-9.0 s |
| When the partition is warm (chosen) | 99.29% | 99.98% | 98.84% | 6.3-7.2 s |

The price: the Go client's local share is near 0 until the transfer ends, and only other clients gain from hottest-first. Every read then takes a region's round trip,
as would most pages of 24 keys at an 85% hit ratio.

### The runtime's monitor thread

A profile of a node's core showed 6% in `runtime.sysmon`, a tenth of its busy time. The first ordinary system call after an idle moment wakes that thread, which
then polls every 20 µs. Sockets are non-blocking and the clock never blocks, so `internal/rawsocket` and `clock.Now` use raw calls. At 15,000 forwarded
keys/s the asking node went from 69-73k to 97-103k keys per CPU-second.

This departs from the rule that only `internal/store` uses `unsafe`: each package has one pointer conversion in a call's argument list. The other cost is
that a blocking disk call can hold a one-thread process for 10-20 ms before the monitor notices.

## What is left

A profile at 1.2M keys/s, before the raw calls, had store lookups at 19% of a node's busy time, and system calls and scheduling at 37%. About a tenth
of a cold node's core is the emulated network. A donor limits its transfer by rate, not by its own load.
