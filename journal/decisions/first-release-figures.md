# Figures of the first release

These were measured up to 17bbe9b. [Performance](../../docs/reference/performance.md) has the current ones.

## Method

Each row that names a scenario is one run of `lodestar verify --scenario NAME` at full size: 3 regions x 4 nodes, 60 ms apart, 1M items, 180,000
key reads/s in pages of 24 at Zipf 0.99, 4,500 writes/s, and an origin budget of 1,200/s. The fleet and the load generator
share one 32-core AMD EPYC virtual machine. [Verification](../../docs/develop/verification.md#the-report) defines the figures; *fresh* means
answered fresh within 250 ms of the scheduled send time.

Rows marked § ran at commit de8022a, on 8 cores. Rows marked † ran alone at 70beecf, and the others two at a time at 7e1fa09; those two commits
have no TLS. No run violated a promise.

Some scenarios need up to 18 spare cores. With fewer, the load generator falls behind and the figures drop sharply. With TLS, 9 of the 33 scenarios
missed a target on 8 cores or on shared ones. On 14 to 18 idle cores they passed, `origin-kill` in two runs of three. [The journal](overload.md#eight-cores) lists the runs.

## The main job

Region r1 is killed, wiped, and restarted 10 s later.

| Scenario and window | Fresh | Whole pages | Worst second | p99.9 | Writes | Other results |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `baseline` §, r1, 60 s from the restart | 100% | 100% | 100% | 82 ms | 100% | 99% local after 3.2 s; no origin read |
| `region-wipe` §, r1, from the kill | 100% | 100% | 100% | 73 ms | 99.98% | Other regions 100%; r1 100% with their caches paused |
| `donor-death` §, r1 | 100% | 100% | 100% | 83 ms | 99.98% | No origin read |
| `small-memory` †, r1, 30 s after the restart | 88.34% | 34.4% | 87.9% | 242 ms | 100% | 0.2 points above its share before the fault |
| `baseline-invalidations`, all regions | 85.85% | 3.8% | 82.6% | 562 ms | 100% | Origin at 98.3% of its budget |

A window counts the writes that were offered in it. The writes in flight on a node when it is killed, about 150 ms of its
traffic, end as unknown. `journal/decisions/baseline.md` has three runs each of the baseline commit and a later one.

### Load per core

`go run ./bench coldrestart` searches for the highest load that survives a cold restart. Each region's four nodes share one core; the load generator, the
log and the origin have the other cores. Writes are 2.5% of reads. r1 is killed after 8 s and restarted empty 3 s later. A trial passes if, in the next 14 s,
r1 and the fleet are 99.99% fresh, 99.9% of writes are acknowledged and r1 is 99% local within 12 s, and if r1 is 99.9% fresh from 1 s before the kill.
`--coldrestart-baseline PATH` alternates with another build, which uses its own client and load generator.

| Commit | Key reads/s per node core, three alternating searches | Node cores in use at that load |
| --- | --- | ---: |
| 0d96efc | 295,000, **497,000**, 566,000 | 54-59% |
| 0306a5e, the baseline | 84,000, **96,000**, 96,000 | 73% |

The medians, in bold, differ by a factor of 5.2. Each search had four steps, for a resolution of 14%, on a 32-core virtual machine whose host was contended, most in the first pair.
In five of the six failed trials of 0d96efc the load generator fell behind.

### Beside two designs on Valkey

`go run ./bench alternatives --repeats 1`, once on each of three 8-core machines, at de8022a: median (range). Each design has the baseline's load, checker and origin budget. The Valkey
designs have four 9.1.0 shards per region. *Cache-aside* deletes on write, coalesces misses and has a rate limiter. *Replicas* are fed by primaries beside the database. Both fail over to
another region, and [their settings favour them](alternatives.md). Shares of reads are r1's that were answered unmarked within 250 ms. *Stale* counts the reads, in
all regions, that broke the 2 s bound.

| r1 restarts empty | Before | 10 s down | Next 60 s | Origin reads | Stale | 99% local |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Lodestar | 100% | 100% | 100% | 0 | 0 | 3.3 s (3.2-3.3) |
| Cache-aside | 74.6% | 65.7% (65.5-66.6) | 16.8% (16.8-16.9) | 82,816 | 285 (198-397) | Not reached |
| Replicas | 100% | 100% | 100% | 0 | 0 | 1.7 s (1.6-1.8) |

| r1 is cut from the database's region for 10 s | During the cut | Stale | Greatest staleness | r1's writes, over 20 s |
| --- | ---: | ---: | ---: | ---: |
| Lodestar | 100% | 0 | 0.62 s | 97.2% |
| Cache-aside | 53.5% (52.2-56.6) | 38,659 (32,210-53,321) | 10.0 s | 50.5% |
| Replicas | 100% | 14,185 (12,870-20,383) | 2.9 s (2.9-3.2) | 50.5% |

Replicas equal Lodestar on the cold restart and warm sooner. Both Valkey designs acknowledge every write through it, where Lodestar acknowledges 99.95% of r1's. Replicas need the
whole data set in memory, and neither design keeps the 2 s bound.

## Separate machines

The reference fleet in the [scale test](../../docs/develop/scale-test.md), with TLS on every port and the default `cache.transfer_rate`: 400 nodes in regions of 135, 130 and 135 that are 30, 60 and 80 ms apart,
2 billion keys in each region, 6M key reads/s, 150,000 writes/s and an origin budget of 40,000/s. No run violated a promise or returned a wrong byte, and each offered its planned load within 0.1%.

| Role | Machines | Cores | CPU, steady | CPU, while r1 warms |
| --- | ---: | ---: | --- | --- |
| Cache node, 4 GiB | 400 | 1 | 30% (median), 45% (busiest) | Medians of 69% in r1, 50% in r0 and 43% in r2; busiest 76% |
| Origin | 1 | 8 | 37% | 45% |
| Log replica | 3 | 8 | 32% (leader), 24% | 31%, 23% |
| Admission | 2 | 4 | 4% | 4% |
| Generator | 12 | 8 | 32% to 43% | 31% to 50% |

These are AMD EPYC virtual machines on shared hosts, whose speeds differ by up to a factor of 2. The 8-core ones are the best 16 of 20 in a short CPU test, and run with `GOMAXPROCS=4`.
All traffic of a machine passes through a single-threaded tunnel on its own cores, which takes more CPU time than a node's process. CPU figures are of the whole machine, by its own count. That omits the host's
work for it, so a node is saturated at about 75%. Hosts took up to 3 cores from an 8-core machine, for up to a minute. Four machines were lost for unknown reasons, the first in the third run below.

### Cold restart

All 130 nodes of r1 are killed, wiped, and restarted 10 s later. Fresh shares are of r1's 2M offered reads/s.

| Commit | Fresh, 120 s from the restart | From the kill | Worst second | 99% local | Other regions | Writes, from the restart | Hot key: origin reads; answered |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Target | 99.99% | 99.9% | 99% | 120 s | 99.99% | 99.99% | 1; all |
| eb940f5 | **94.93%** | **95.32%** | **74.9%** | 111 s | 99.9999% | **99.61%** | 1; **97.7%** |
| eb940f5 | 99.9935% | 99.9905% | 99.55% | 98 s | 99.9997% | 99.9999% | 1; **99.87%** |
| eb940f5 | 99.9955% | 99.9817% | **98.15%** | 98 s | 99.9988% | 99.9994% | **36**; **98.9%** |
| 33cc604 | 99.9961% | 99.9916% | 99.37% | 95 s | 99.9999% | 99.9996% | 1; **0%** |
| 33cc604 | 99.9965% | 99.9945% | 99.69% | 95 s | 99.9998% | 99.9999% | **37**; **16.9%** |
| 33cc604 | 99.9984% | 99.9937% | 99.38% | 97 s | 99.9999% | 100% | 1; **99.74%** |

Bold figures miss their target. Recovery used at most 0.002% of the origin's budget.

![Fresh share, local share and origin reads while 130 of 400 nodes restart empty, in the second run of the table](first-release-cold-restart.svg)

- In the first run, the host took 2 to 2.7 cores from one of r1's four generators for the last minute, and that generator fell behind.
- r1's nodes are saturated while they receive 24 MiB/s, which sets the time to local. The worst second is that of the kill. The writes in flight then end as unknown.
- The hot key's 50,000 reads come 8 s after the restart, and are scored apart. Counting all of r1's as misses would lower its share by 0.007 points, to under 99.99% in most runs.
  They stall the key's owners for several hundred ms, and a few saturated nodes time out. The origin reads are all those within 4 s of the burst, of any key.

### Other plans

| Plan | Commit | Result | Target |
| --- | --- | --- | --- |
| `steady` | 33cc604 | 100% of 360M reads fresh; all writes acknowledged; busiest node 45%. **Page p99 74 ms.** | 99.999%; 50%; 25 ms |
| The same, one node lost and r1 writing its first snapshots | eb940f5 | 99.9994% fresh; **busiest node 60%; page p99 89 ms** | As above |
| `long-pause`, 13.5M records behind | 33cc604 | Local again after 3.6 s; r1 99.9999%; 3 fills rejected by their fence | 5 s; 99.99% |
| `leader-and-partition` | 33cc604 | 99.9996% until the cut, and 100% after it in the regions with the quorum. Writes stop for 2.5 s at the power loss. | 99.9% |
| `log-trim`, past 10 nodes, **on 60 nodes** at the same load and data per node | da4011b | Local again after 48 s; r1 99.992% | 120 s; 99.9% |
| `all-wipe`, 397 to 399 nodes, from 10 s after the restart | eb940f5 | **Origin at 94.9%** of its budget, and never above; **97.9% answered or refused** within 1.25 s; 57% fresh | 95% to 100%; every read |
| `steady` for 40 s at 1.5 and 2 times the load | eb940f5 | 95.1% and 67.9% fresh | |

- A page's median is 18 to 30 ms: the client's batch interval of 13 ms, and the queue in its tunnel. The hosts also [pause the nodes](scale.md#the-clients-batch-interval), and a page waits for the slowest of eight.
- In `all-wipe` one generator fell behind. The other eleven had 99.93% to 99.999% of their reads answered in time.
- **The generators are the bottleneck** above the reference load: one of twelve fell behind at 750,000 reads/s each, and seven at 1M. The others stayed at 99.9% or more, and the median node at 33% CPU or less.

### Projection to 1,000 nodes

This is **a projection**, for 60M reads/s and 1.5M writes/s with the same origin budget. The nodes scale; one origin and one log do not.

| Role | Measured | Projected |
| --- | --- | --- |
| Cache node | 30% of a core at 15,000 keys/s and 300 client batches/s. Each further 10,000 keys/s, with their writes, add about 2 points. 1,000 round trips/s add 18 to an echo server. | 60,000 keys/s and 1,200 batches/s take about 55% of such a core. A cold restart needs a second core, or a network without the tunnel. |
| Go client | 500,000 reads/s per generator | 120 clients, with a batch interval of 33 ms |
| Origin | 600,000 writes/s on 6 cores, none refused, p99 76 to 92 ms; saturated near 800,000 | Three origins of 500,000 writes/s each |
| Log | 1.1 to 1.2 cores at the leader for 600,000 records/s. One group reaches 1.1M/s, the limit of the emulated link. | A group per origin, whose leader receives 65 MB/s and sends 195 MB/s |
| Admission | At most 8,000 batches/s per server, at any fleet size | Unchanged. The hit ratio must reach 99.93%. |
| Control traffic | [Simulated](../../docs/develop/simulation.md#growth-with-the-fleet) at 1,002 nodes | Only idle pings and the map grow. |

A fleet has one origin and one log, so today this means three fleets with the keys divided among them. The origin's and the log's figures are three runs at 5570b77 on 32 idle cores, of
`go run ./bench writes --writes-rates 600000,1500000 --writes-duration 10s --writes-cores 14 --writes-region-rtt 30ms` and `go test ./internal/changelog -run - -bench Publish -benchtime 1x`.

## Other faults

Windows cover the fault and the 30 s after it, in all regions, unless stated.

| Scenario | Fresh | Whole pages | Worst second | p99.9 | Writes | Other results |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `long-pause` †, 145,000 writes/s | 99.9997% | 99.994% | 99.997% | 81 ms | 99.997% | Local again after 2.1 s; 577 late fills rejected |
| `log-trim` | 99.9997% | 99.999% | 99.987% | 71 ms | 99.99% | 1 gap; no origin read |
| `all-restart`, from the restart | 96.04% | 95.2% | 12.7% | 1.5 s | 99.80% | 99% fresh after 1.6 s; no origin read |
| `all-wipe-export`, from the restart | 97.26% | 96.7% | 10.6% | 1.7 s | 99.82% | 99% fresh after 1.5 s |
| `all-wipe` †, from readiness | 64.88% | 1.9% | 52.9% | 352 ms | 100% | Origin at 98.8% of its budget; every read answered or refused in time |
| `hot-key`, at 3372b2e on 10 cores | 100% | 100% | 100% | 74 ms | 100% | The hot key's reads are 99.86% local through the rolling restart |
| `hot-key-invalidations` †, the hot key | 100% | 100% | 100% | 38 ms | 100% | |
| `write-surge` † | 100% | 100% | 100% | 12 ms | 100% | Oldest proof 0.21 s |
| `crawler` †, resident keys | 100% | 100% | 100% | 7 ms | 100% | Real misses use 93.0% of the budget |
| `log-leader-kill`, `log-leader-pause` | 100% | 100% | 100% | 8 ms | 100% | Writes stop for 0.22 s and 0.48 s |
| `log-empty-disk`, `log-old-disk`, `log-corrupt-disk` | 100% | 100% | 100% | 10 ms | 100% | Writes stop for at most 0.26 s |
| `admission-kill`, `admission-pause`, resident keys | 100% | 100% | 100% | 9 ms | 100% | Misses 99% fresh within 0.8 s |
| `origin-pause`, resident keys | 100% | 100% | 100% | 70 ms | 74.9% | Misses resume 1.7 s after it does |
| `origin-kill`, resident keys | 99.996% | 99.996% | 99.85% | 116 ms | 74.6% | Misses resume 1.9 s after its restart |
| `region-cut`, r1, from the heal | 99.40% | 98.7% | 82.2% | 497 ms | 100% | Local again after 0.5 s; other regions 100% |
| `region-cut-inbound`, r1, from the heal | 98.84% | 98.3% | 65.7% | 638 ms | 100% | Local again after 0.5 s |
| `region-cut-outbound`, r1, from the heal | 99.10% | 98.9% | 73.3% | 478 ms | 99.88% | Local again after 0.4 s |
| `corrupt-snapshot` | 100% | 100% | 100% | 66 ms | 99.998% | Local again after 2.1 s |
| `disk-full`, `join-leave` | 100% | 100% | 100% | 9 ms | 100% | |
| `stampede`, 50,000 reads of one key | 100% | | 100% | 133 ms | | 1 origin read |

## Forwarded and peer reads

`go run ./bench forward --items 1000000 --repeats 3 --duration 1s`, three times on an idle 32-core AMD EPYC virtual machine: median (range) of the three medians.
Each node has one core and uses TLS. The load is open loop, no key is hot, and every value is checked. A peer read is fetched by an empty node from a region 30 ms away, and
stored; that node also pays for the emulated delay.

| Reads | Offered keys/s | Asking node, thousand keys per CPU-second | Answering node | Keys per reply message | p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| Forwarded | 200,000, in pages of 24 | 361 (325-390) | 765 (736-812) | 509 | 7 ms |
| Forwarded | 15,000, three at a time | 61 (60-61) | 284 (273-291) | 36 | 4 ms |
| Peer | 200,000, in pages of 24 | 267 (262-281) | 691 (679-840) | 551 | 59 ms |
| Peer | 15,000, three at a time | 56 (51-59) | 276 (269-339) | 70 | 36 ms |

The targets are 300,000 keys per CPU-second and 20 keys per message. Peer reads **miss** the first. On a contended host, the two figures at 200,000 keys/s were 290 and 191.

## Go client

`go run ./bench goclient --items 1000000 --repeats 3 --duration 1s`, on a contended host: the client's CPU time per key in µs, as median (range). It has one core, and starts a goroutine per
call, open loop. That alone costs 1.7 µs per single key and 0.2 µs per key of a page, which the figures include. rueidis is v1.0.80, without its client-side cache.

| Load | Nodes | Go client | rueidis | rueidis, 1 ms flush delay, one connection per node |
| --- | ---: | ---: | ---: | ---: |
| 50,000 single keys/s | 1 | 6.7 (6.2-7.4) | 14.8 (14.4-17.7) | 6.9 (4.9-7.0) |
| | 4 | 7.3 (4.9-9.7) | 18.9 (18.2-19.8) | 7.2 (6.5-9.6) |
| 240,000 keys/s in pages of 24 | 1 | 1.24 (1.15-1.41) | 2.81 (2.48-2.93) | 1.14 (1.10-1.27) |
| | 4 | 1.24 (0.96-1.36) | 4.02 (3.72-4.06) | 1.84 (1.66-2.22) |

Batching costs latency. On one node the median is 2.2-3.9 ms for the Go client, 0.3-1.3 ms for rueidis, and 2.5-2.6 ms with its delay.

## Reads beside Valkey and memcached

`go run ./bench reads latency sizes connections stock memory hitratio` needs Linux, Valkey (9.1.0 here) and memcached (1.6.18). Each server holds the same 15M entries
(117 bytes of key and value on average) on the same cores, and is paused outside its turn. Lodestar is one node of a real fleet, without client TLS. The
generator uses 50 loopback connections per server core, sends 1,000 writes/s, and checks every value. Cells are the median (range) of 3 to 5 alternating runs of 0.7 to 1.5 s, at
commit c3e9b81. The timed benchmarks ran at once on separate cores of one 32-core AMD EPYC virtual machine, so they shared its cache and memory. Compare only within a row.

| One core, thousand keys per CPU-second | Lodestar | Valkey | memcached | Ratio to the best | Target |
| --- | ---: | ---: | ---: | ---: | --- |
| `GET` at depth 32, Zipf 0.99 | 1,419 (1,240-1,584) | 482 (372-877) | 514 (337-533) | 2.76 | 2, met |
| The same, uniform | 1,418 (1,263-1,521) | 702 (596-875) | 395 (382-429) | 2.02 | 2, met narrowly |
| `MGET` of 24, Zipf | 1,276 (1,111-1,327) | 895 (789-930) | 389 (341-462) | 1.43 | 2, **missed** |
| The same, uniform | 1,245 (1,013-1,497) | 856 (702-913) | 338 (197-371) | 1.45 | 2, **missed** |
| `LS.MGET` of 24, Zipf | 1,008 (990-1,321) | | | 0.79 of `MGET` | 0.75, met |
| The same, uniform | 1,142 (1,061-1,338) | | | 0.92 of `MGET` | 0.75, met |
| Unpipelined `GET`, Zipf | 108 (94-126) | 105 (94-117) | 61 (55-93) | 1.02 | 1, level within the noise |
| The same, uniform | 97 (93-105) | 97 (75-106) | 96 (76-101) | 0.99 | 1, level within the noise |

About 60% of Lodestar's time in `MGET` is the kernel's, which the peers pay too. The stock `valkey-benchmark`, on 5M uniform keys of 100 bytes and without writes, gives lower ratios
to Valkey per CPU-second: 1.74 at depth 32, 1.24 for `MGET` and 0.90 unpipelined.

| Four cores, thousand keys/s | Lodestar | Valkey, best `io-threads` | memcached | Ratio to the best | Target |
| --- | ---: | ---: | ---: | ---: | --- |
| `GET` at depth 32, Zipf | 4,094 (3,723-4,219) | 864 (472-994) | 1,371 (1,180-1,375) | 2.99 | 3, level within the noise |
| The same, uniform | 3,997 (3,974-4,460) | 916 (757-1,127) | 1,250 (1,166-1,328) | 3.20 | 3, met |
| `MGET` of 24, Zipf | 4,419 (3,654-4,651) | 1,650 (1,369-1,768) | 1,224 (1,174-1,410) | 2.68 | 3, **missed** |
| The same, uniform | 4,107 (3,356-4,122) | 1,474 (1,209-1,692) | 1,217 (1,074-1,266) | 2.79 | 3, **missed** |
| Unpipelined `GET`, Zipf | 264 (255-288) | 233 (233-236) | 278 (266-339) | 0.95 | 1, **missed** |
| The same, uniform | 253 (238-270) | 205 (202-265) | 315 (303-322) | 0.80 | 1, **missed** |

Per CPU-second the best peer on four cores is Valkey with one thread, and the ratios are 2.1-2.2 at depth 32 and 1.3 for `MGET`.

That table's commit wakes every loop through the Go runtime's poller, which leaves a fifth of the cores idle. A busy loop now waits in `epoll_wait` itself. With `--items 300000` and uniform keys on a contended host, that
adds 24% to unpipelined `GET` (8% in a noisier run), 16% at depth 32 and 11% to `MGET`. Unpipelined `GET` is then 260 (125-275) against memcached's 263 (118-306), level within the noise.

Latency is open loop on one core, from the scheduled send time, at half of Valkey's peak rate. The target is Valkey's p99.9. It is met only for `GET` on an otherwise idle node.

| p50 / p99 / p99.9 (range), µs | `GET`, 45,600/s | `MGET` of 24, 17,000/s |
| --- | ---: | ---: |
| Valkey | 75 / 1,205 / 2,137 (2,050-2,412) | 92 / 269 / 404 (367-466) |
| memcached | 60 / 292 / 1,068 (327-1,410) | Saturated |
| Lodestar | 59 / 347 / 1,476 (858-1,975) | 77 / 193 / 741 (327-1,311) |
| Lodestar, donating 61-67 MB/s | 113 / 1,560 / 3,204 (2,336-6,740) | 98 / 814 / 2,337 (947-7,736) |
| Lodestar, writing a full snapshot at 31 MB/s | 87 / 1,514 / 2,642 (2,432-3,013) | 86 / 1,224 / 2,141 (2,110-4,033) |

The snapshot row is for blocks of 256 KiB. The current blocks of 64 KiB halve the stalls of 0.5 ms or more, but not those over 1 ms. The largest remaining cause is each partition's file creation and `fdatasync`, on the node's only core.
A donor stalls reads while it scans, encrypts and writes a chunk of 256 KiB.

The next table is `GET` on one core with `--items 2000000`, Zipf 0.99, in thousand keys per CPU-second. Rows marked ¶ are at commit 7e7ac46: the median (range) of six invocations' medians, with `--repeats 3 --duration 1s`.

| Load | Lodestar | Best peer | Ratio |
| --- | ---: | ---: | ---: |
| 16 B values, depth 32 | 1,347 (1,267-1,843) | 691 (663-803) | 1.95 |
| 256 B, depth 32 | 1,532 (1,340-1,543) | 908 (892-933) | 1.69 |
| 4 KiB, depth 32 ¶ | 398 (307-465) | 301 (280-336) | 1.32 |
| 64 KiB, depth 2 ¶ | 26.6 (22.7-33.7) | 36.2 (29.7-43.6) | 0.73 |
| 64 KiB, depth 32 ¶ | 26.8 (22.3-29.7) | 36.0 (34.5-43.4) | 0.74 |
| 1 MiB, unpipelined ¶ | 1.78 (1.57-1.88) | 2.37 (2.23-2.46) | 0.75 |
| 1 MiB, depth 8 ¶ | 2.07 (1.52-2.20) | 2.76 (2.64-3.42) | 0.75 |
| 1 connection, unpipelined ¶ | 33.3 (30.7-36.2) | 53.9 (47.7-67.5) | 0.62 |
| The same, with `--reads-write-rate 0` ¶ | 49.7 (41.2-56.5) | 58.0 (51.5-65.9) | 0.86 |
| 10,000 connections, unpipelined | 64.9 (56.8-79.8) | 60.4 (56.0-61.5) | 1.08 |
| 10,000 connections, depth 32 | 1,436 (1,383-1,509) | 748 (746-814) | 1.92 |

Lodestar copies a large value once, so that it can check that no write changed it. The peers pass a stored value straight to the kernel. With one connection, most of the gap is the writes, which
Lodestar sends to the origin and receives from the log.

## Recovery, replay, writes and snapshots

Each figure is the median (range) of three runs of `go run ./bench NAME --repeats 3` on a 32-core AMD EPYC virtual machine, with TLS between roles. A node has one core
and 15M entries (1.8 GB) in 32 partitions, and a sample of its keys is read back. Benchmarks marked ‡ ran beside others, on separate cores.

`recovery`: an empty node and one donor on loopback, against a Valkey 9.1.0 replica's diskless full sync without TLS or compression. The two alternate on the same two cores, and neither limits its rate.

| | Start to warm | Sender CPU, ns per entry | Recipient CPU, ns per entry |
| --- | ---: | ---: | ---: |
| Lodestar | 4.4 s (4.3-10.3) | 220 (198-264) | 285 (259-633) |
| Valkey | 16.3 s (11.8-17.8) | 838 (528-905) | 983 (775-1,159) |

The target of twice Valkey's speed is met by the medians, and not by Lodestar's slowest run. The first touch of 2 GiB costs this machine from 0.1 s to over 3 s.
From one donor 80 ms away at the default 64 MiB/s, the node is warm in 30.2 s (two runs ‡; `--recovery-region-rtt 80ms --recovery-transfer-rate 64MiB`).

| Benchmark | Case | Result |
| --- | --- | --- |
| `replay` ‡ | A paused node applies 13M records of its own, Zipf 0.99 | 2.42M records per CPU-second (1.94-2.60). **Misses** the target of 5M: an overwrite in the store alone takes over 200 ns. |
| `logreplay` ‡ | A replica serves one node's 1/135 of 12.2M records from its page cache | 0.46 s (0.46-0.77) and 1.4 CPU-seconds |
| | The same for all 135 nodes at once | 3.5 s (3.5-3.6) and 11.5 CPU-seconds; slowest head reply 74 ms (59-94) |
| `snapshot` ‡ | Export of 1.5M and of 15M entries, on one core | 0.68 s (0.64-1.02); 4.8 s (4.3-4.9) |
| | Start to warm from those | 0.53 s (0.45-0.77); 5.2 s (3.6-5.8) |
| | Keeping either snapshot current at 1,150 writes/s | Under 0.2 MB/s of disk writes |

`writes`: 400 connections send open loop to an origin on 8 cores, at Zipf 0.99 over 2 billion keys. The three log replicas are 60 ms apart and share the origin's disk, and 135 subscribers follow the leader's 4,096 partitions.
Latency runs from the scheduled send time to the acknowledgement, in the origin's region. Its target at 150,000 writes/s is a p99 of 110 ms.

| Offered | Duration | Refused | p50 | p99 | Maximum | Origin | Log leader |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 150,000/s ‡ | 12 s | 0 (0-7.4%) | 78 ms (78-81) | 94 ms (91-1,036) | 121 ms (107-1,469) | 3.5 cores | 0.72 cores |
| 300,000/s | 10 minutes, one run | 0.01% | 82 ms | 129 ms | 414 ms | 4.8 cores | 0.86 cores |

One of the three runs at 150,000/s stalled for over a second, [probably on the shared disk](stalls.md#the-write-stall). On 5 cores of an overloaded machine, 10 minutes at 300,000/s had 4.2% refused.
The origin's store alone, on 2 to 3 cores, took 150,000 writes/s for 35 minutes with a slowest commit of 297 ms. It held 4.3 GB after 10 minutes, 8 GB after 19 and at most 12.5 GB.

## Memory and hit ratio

One run of `go run ./bench memory`, at 15M entries:

| Quantity | Lodestar | Target |
| --- | --- | --- |
| Bytes per entry beyond key and value, in the store | 13.4 with 1-byte versions; each further byte of version adds one | 17, met |
| The same, by the process's resident memory | 20.0; Valkey 67.4, memcached 93.0 | Half of Valkey, met; 17, **missed** |
| Live data after ten overwrites with varied sizes | 85.7% of the store's limit, which is 72.0% of the node's 2,150 MB | 85% of the node's, **missed** |
| Go heap objects, garbage included | 73,500; 42,900 at a tenth of the entries | No collector work per entry, met: entries are outside the heap |

At a limit of 4 GiB (`--items 9988297`), live data is 86.3% of the store's limit and 78.4% of the node's. The node reserves 374 MiB: 128 each for client buffers and the working heap, 85 for existence
filters and 33 for the executable. At 30M entries the overhead is 13.2 bytes per entry in the store and 18.2 in the process, shortly after start-up; garbage can later fill the heap's reserve.

`go run ./bench hitratio --repeats 3` compares the store with otter at 64,000 entries, on ten synthetic traces. The median difference is from -0.97 to +3.28 points, against a
target of at most 1 point below. The lowest is on the trace with a loop, where single runs ranged from -0.53 to -1.12.

## PostgreSQL

`go run ./bench postgres --repeats 3 --postgres-duration 5s`: median (range). PostgreSQL 15.18 with default durability, the load and a fleet of one
node share 4 cores of a busy AMD EPYC virtual machine, over a Unix socket. The table has 1M rows of 32 bytes. *Lag* is the time until a `STRICT` read,
which waits for every earlier commit, succeeds. *Refused* is the time for which plain reads of a cached key fail. Each run checks that the log has one record per row.

| Writes | Rows/s committed | Median lag, ms | Longest lag, ms | Refused, ms | Origin CPU per row, µs |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1 row per transaction, 32 connections, unpaced | 10,987 (8,906-14,204) | 16 (14-19) | 36 (36-136) | 0 | 25 (19-28) |
| 50,000 rows/s, 100 per transaction | 49,945 (49,861-49,946) | 8 (7-8) | 25 (25-26) | 0 | 9.2 (8.7-10.0) |
| 100,000 rows/s, 100 per transaction | 99,709 (99,398-99,729) | 16 (12-16) | 47 (34-70) | 0 | 7.3 (7.0-7.5) |
| One transaction of 1M rows | 252,544 (202,309-321,780) | 155 (155-227) | 3,396 (2,444-4,865) | 371 (102-723) | 5.5 (5.1-7.2) |
| One transaction of 4,096 values of 32 KiB | 4,106 (3,174-6,422) | 229 (154-292) | 876 (556-1,650) | 0 | 471 (301-714) |
| Through Lodestar, 512 in flight | 14,345 (11,590-15,642) | 21 (19-21) | 44 (40-71) | 0 | 49 (38-71) |

The server's one decoding process is the limit: with `pg_recvlogical -o proto_version=2 -o streaming=on -f /dev/null` it sends the 1M rows in 4.5-6.3 s, and the large
values in 0.6-0.8 s. The origin then needs about 1 s per million rows to apply the commit. Nodes refuse once they are 1.9 s behind, so a transaction should stay
under about 500,000 rows.

Full-size scenarios with `--postgres URL` make nine writes in ten in SQL. Each row is one run on an idle 32-core machine, and kept every promise.

| Scenario | Fresh | Writes acknowledged | Other results |
| --- | ---: | ---: | --- |
| `baseline`, from the restart | 100% | 100% | r1 99% local after 3.1 s; no database read |
| `log-trim`, from the pause | 99.9997% | 99.999% | No database read |

With the database on overloaded cores, `baseline` missed its target for writes, at 99.53%: rows stayed locked past the 100 ms limit.

## HTTP

`go run ./bench http --repeats 3 --duration 1s`, three times on an idle 32-core AMD EPYC virtual machine: median (range) of the three medians.
Each server has one core and 64 connections without TLS. The node holds 15M keys and takes a write every 5 ms or so; every reply is checked.

| Server | Thousand requests per CPU-second | Share of the empty handler in the same run |
| --- | ---: | ---: |
| Empty `net/http` handler | 40.9 (34.8-43.3) | |
| `net/http` handler with a constant reply | 37.7 (31.4-38.1) | 90% (87-93) |
| `GET /v1/keys/{key}`, Zipf 0.99 | 42.5 (39.4-48.0) | 111% (104-113) |
| The same, uniform keys | 38.6 (35.3-48.4) | 102% (94-112) |
| `GET /v1/batch` of 24 keys, Zipf 0.99 | 21.2 (17.9-21.6), or 508,000 keys | |

The target is 80%. These figures hold from a connection's fourth consecutive read. Its other requests go through `http.Server`, where a read reaches 62% (60-63).

## TLS

`go run ./bench tls --repeats 3 --duration 1s`, on 8 cores of an idle AMD EPYC virtual machine, over loopback. Each cell is the median of three
invocations' medians, with their range. Client rows are a one-core node under 50 go-redis connections, with a token when TLS is on. The other rows run both ends
of the transport between roles on one thread, without the cache's own work. Between roles TLS is always on, so every other figure includes it unless it names an older commit.

| | TCP | TLS |
| --- | ---: | ---: |
| Client `MGET` of 1 key, node CPU | 10.7 µs (10.1-10.9) | 12.7 µs (12.1-12.8) |
| Client `MGET` of 24 keys, node CPU | 18.0 µs (17.4-18.3) | 21.1 µs (19.4-22.7) |
| Peer read of 1 key, CPU of both ends | 23.4 µs (22.5-27.4) | 26.3 µs (25.2-27.8) |
| Peer read of 24 keys, CPU of both ends | 46.1 µs (38.7-50.7) | 52.3 µs (43.7-54.5) |
| Transfer of 256 KiB, CPU of both ends | 170 µs (168-171) | 293 µs (280-294) |
| 400 connections in and 400 out at once, until all are open | 42 ms (38-47) | 564 ms (518-617) |
| The slowest peer read meanwhile | 32 ms (31-40) | 55 ms (53-69) |

## Operations

`lodestar verify --scenario rolling-restart`, alone on 32 cores: all 18 processes restart in turn. None of the 9.4 million reads from the first SIGTERM on
failed or was refused, and 6 took over 250 ms. Writes were refused during the origin's restart, and 99.2% were acknowledged.

`go run ./bench commands --repeats 3`, on the same machine: wall time in ms, as median (range), with TLS, regions 60 ms apart, 50,000 items and no load. The larger
fleet adds `--commands-nodes-per-region 34 --commands-partitions 1024`, and ran on 5 cores. Idle, its 102 nodes use about one core in all.

| Command | 6 nodes | 102 nodes |
| --- | ---: | ---: |
| `status` | 39 (34-41) | 170 (97-214) |
| `status`, with a hung node | 1,032 (1,026-1,035) | 1,032 (1,031-1,046) |
| `explain` | 40 (38-41) | 49 (33-51) |
| `get` | 97 (93-159) | 108 (102-150) |
| `set` | 157 (98-159) | 153 (104-174) |
| `budget`, raised | 28 (28-28) | 23 (22-27) |
| `budget`, lowered | 1,139 (1,138-1,140) | 1,137 (1,133-1,138) |
| `export` | 177 (171-181) | 705 (534-1,009) |
| `replace-log` | 969 (869-975) | 1,015 (1,013-1,039) |
| `drain` | 3,195 (2,794-3,299) | 1,278 (1,105-4,154) |

## Monitoring

CPU time of a cache node on one core of a busy 32-core machine, over a kept TLS connection: three rounds of about 300 to 450 requests, less the
node's idle CPU time.

| Request | CPU time | Share of a core |
| --- | --- | --- |
| `/v1/status`, which the status page fetches each second | 0.48-0.50 ms | 0.05% |
| `/metrics` (111 series), scraped every 10 s | 2.6-3.0 ms | 0.03% |

The status page's own process renders 400 nodes in 8-9 ms, as 96 kB (`go test ./internal/admin/statuspage -run - -bench Page`).
