# One near cache

## Problem

A gateway and a node each had a direct-mapped table of copies, with its own ages and its own test for a hot key. The router had a third detector, and the sidecar and the Go client would have added two tables.

## Design

A copy lives for at most a second, so the question is not what to evict but what is worth storing. A miss must stay as cheap as it was: one cache line, prefetched.

| Part | Choice | Reason |
| --- | --- | --- |
| Table | Sets of one cache line: four tags, four pointers, four counters and a mutex | In a direct-mapped table, two hot keys in one slot displaced each other. The old table also had one mutex for all cores. |
| Admission | A count of recent misses, with a majority vote for each counter | The gateway's old counter was reset by any other key. The node's had no tag, so all keys shared its counts. |
| Eviction | An empty or expired way, else the oldest that was never refreshed | A hit writes nothing. |
| Expiry | The gateway's rule for all: refresh after 500 ms, end after 1 s or with the evidence | A node's copy could live for 1.9 s. |
| Sweep | By `Put`, in proportion to the time since the last one | The Go client has no tick. |

A frequency sketch, as in TinyLFU, was not built: it costs a miss further cache lines, and remembers for longer than a copy lives.

The Go client's cache cannot be attributed to a node, because that node may since have returned a later version to another process. So a hit has an empty `Result.Node`.
It keeps an index for each slot, so that no copy hides the client's own write. It is off by default, because others' writes show up to a second later, and it needs an upgraded fleet.

## Admission

`go test ./internal/nearcache -bench Admission -benchtime 1x`: 10 million keys of 100 bytes, in virtual time. Each cell is the share of reads that needs no fetch, and the share that is stored, in percent.

| Misses before a copy | Uniform | Zipf 0.8 | Zipf 0.99 | Zipf 1.2 |
| --- | --- | --- | --- | --- |
| Gateway, 30 MiB, 1M keys/s: 1 | 1.0, 98.6 | 23.4, 75.0 | 59.9, 39.3 | 89.3, 10.7 |
| 2 | 0.1, 1.1 | 24.2, 6.4 | 58.9, 6.1 | 88.1, 2.9 |
| 3 (kept) | 0.0, 0.0 | 21.5, 2.8 | 56.9, 3.5 | 87.5, 2.0 |
| 4 | 0.0, 0.0 | 19.9, 1.9 | 55.6, 2.6 | 87.0, 1.6 |
| Sidecar, 1 MiB, 20,000 keys/s: 1 | 0.0, 100 | 7.7, 91.8 | 37.6, 61.8 | 76.3, 23.7 |
| 2 | 0.0, 0.0 | 7.4, 2.8 | 36.4, 6.1 | 74.6, 5.5 |
| 3 (kept) | 0.0, 0.0 | 6.6, 1.4 | 35.0, 3.8 | 73.7, 3.9 |

`go run ./bench gateway-skew --items 1000000 --repeats 3 --duration 1500ms`, on 16 cores of a host that withheld CPU time and ran a scenario on the others. Each cell is the hit ratio in percent, and the median and range of thousand keys per CPU-second.

| One-core gateway | Uniform | Zipf 0.8 | Zipf 0.99 | Zipf 1.2 |
| --- | --- | --- | --- | --- |
| Old table, 9b4fa14f | 0.0; 329 (314-377) | 12.8; 294 (277-312) | 45.5; 429 (371-466) | 81.4; 696 (550-781) |
| 2 misses, f1a631fe | 0.1; 292 (282-295) | 16.3; 301 (293-301) | 49.1; 369 (356-416) | 84.2; 867 (665-877) |
| 3 misses | 0.0; 314 (298-352) | 14.4; 304 (286-333) | 47.2; 397 (380-421) | 82.4; 721 (635-753) |

The hit ratios are stable. The rates show no gain or loss beyond their noise, except that two misses looked slower on uniform traffic. `BenchmarkUniformPage` isolates that: in seven alternating runs on a
shared core, a key took a median of 203 ns with the old table (180-254), 243 with two misses (210-349) and 220 with three (191-257). A whole miss takes about 1,400 ns.

**Wrong guess.** That two misses were best, because a hit saves several times what a copy costs. Copies also keep the collector busy, and misses are most of the reference load.

## The router's detector

It spread a key with a third of a node's share over the region, but only while batches had under 16 reads. It is deleted, because a batch carries a key once.
In `hot-key`, the busiest node then used 1.11 times the median's CPU, against a limit of 2. The old and new builds ran side by side on a contended host, and were 99.89% and 99.94% fresh, so both missed 99.99%.
Two more pairs were starved of CPU and did not finish. Many processes that bypass gateways, each with small batches, were not measured; they are what `NearCacheBytes` is for.
