# The one-machine measurements after 774188c

The performance page mixed figures of many commits and hosts. These runs replace the main ones. Each series had a fresh, otherwise idle AMD EPYC virtual machine of 32 cores, on a shared host.
Builds alternated without a warm-up, and no run was discarded. A cell lists runs 1, 2 and 3. No run violated a promise.

## Scenarios

The direct scenario is this file, which 0306a5e can run too. `reference-load` ran with the same two windows in place of its own.

```toml
description = "Region r1 restarts empty, under direct Go clients."
steps = [
  { after = "5s", mark = "fault", do = "kill", on = "r1" },
  { do = "wipe", on = "r1" },
  { after = "5s", mark = "restart", do = "start", on = "r1" },
  { after = "20s" },
]

[load]
max_retries = 0

[[windows]]
name = "r1"
from = "restart"
to = "end"
regions = ["r1"]
targets = ["fresh >= 99.999%", "time_to(local, 99%) <= 30s"]

[[windows]]
name = "others"
from = "fault"
to = "end"
regions = ["r0", "r2"]
targets = ["fresh >= 99.999%"]
```

## The main job

Seeds 7101 to 7103. The current build is 01360d64. Behind gateways, 774188c is only the fleet (`--fleet-executable`), so both have the same generator, Go client, three gateways per region and `host_cores`.
CPU time is user and system time of the whole command. A dash means that r1 did not reach 99% local. Writes and stolen cores cover the whole run.

| Scenario, reads/s | Build | r1 fresh, % | Others | Whole run | Local, s | r1's p99.9, ms | Writes, % | CPU, s | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gateways, 6M | Current | 98.6973, 98.7719, 75.9376 | 95.0235, 100, 92.0875 | 96.9011, 99.7223, 89.9396 | 2.6, 17.4, - | 617, 638, 1,200 | 99.996, 100, 99.90 | 875, 886, 885 | 0, 0, 0.1 |
| | 774188c | 19.2042, 25.9538, 36.4178 | 21.8360, 19.3749, 15.9401 | 28.7931, 25.6436, 24.4794 | -, -, - | 986, 1,552, 982 | 84.5, 76.9, 83.7 | 842, 802, 840 | 0.1, 2.1, 0 |
| 5M | Current | 100, 100, 99.9850 | 100, 100, 100 | 100, 100, 99.9966 | 2.0, 1.8, 2.2 | 147, 160, 203 | 100 | 845, 847, 853 | 0, 0, 0.1 |
| 4.5M | Current | 100, 100, 100 | 100, 100, 100 | 100, 99.9998, 100 | 2.2, 1.9, 1.8 | 141, 151, 111 | 100 | 835, 845, 836 | 0.1, 0.1, 0 |
| | 774188c | 94.7043, 100, 99.9696 | 99.9417, 100, 100 | 98.7698, 100, 99.9932 | -, 1.9, 1.8 | 675, 163, 203 | 100 | 822, 829, 827 | 0.6, 0.2, 0 |
| 3M | 774188c | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 2.3, 1.7, 1.7 | 116, 78, 77 | 100 | 760, 758, 758 | 2.6, 0.2, 0 |
| Direct, 180,000 | Current | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 1.5, 1.5, 1.5 | 67, 67, 68 | 99.83, 99.85, 99.85 | 161, 149, 158 | 0 |
| | 774188c | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 1.5, 1.5, 1.5 | 67, 67, 68 | 99.84, 99.85, 99.85 | 138, 146, 141 | |
| | 0306a5e | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 1.9, 1.9, 1.9 | 66, 66, 66 | 99.85, 99.86, 99.86 | 255, 282, 258 | |
| Direct, 1.8M | Current | 100, 100, 100 | 100, 100, 100 | 99.9356, 99.9416, 99.8250 | 1.6, 1.5, 1.5 | 68, 69, 68 | 99.84, 99.84, 99.83 | 410, 414, 398 | 0 |
| | 774188c | 20.9007, 100, 100 | 21.4587, 100, 32.4904 | 21.5464, 99.6401, 45.9369 | -, 1.6, 1.5 | 1,300, 67, 76 | 69.5, 99.83, 81.1 | 387, 369, 385 | |
| | 0306a5e | 10.2090, 9.6894, 9.9239 | 9.0600, 9.2988, 9.5660 | 9.2488, 9.5682, 9.6410 | -, -, - | Unbounded | 99.74, 99.38, 99.76 | 677, 693, 681 | |

**Wrong guess:** that the fleet's capacity had grown from 3M to 4.5M reads/s. With [its own generator](reference-load.md#result), two gateways and no `host_cores`, 774188c had 5.3% at 4M. Under today's, it comes close to 4.5M.
The fleet's clear gain is at 6M. The direct runs do not separate the client's gain from the generator's.

The current build refused 32,000 to 95,000 reads of each direct run at 1.8M, outside both windows. A fourth run, of c982cda8 with `--misses`, had 100% in both windows and refused 1,272.
All came in the load's first second, from a Go client that did not send them to any node.

At 180,000 reads/s, the current build takes 12% more CPU time than 774188c. The cause was not traced.

### 4.5M reads/s again

Three runs of 656a4563 on another host missed twice, so it then alternated with 01360d64 on a third. Both series used the built-in scenario and the seeds 7301 to 7303.

| Host | Build | r1 fresh, % | Whole run | Stolen cores | CPU, s |
| --- | --- | --- | --- | --- | --- |
| Second | 656a4563 | 95.2918, 99.1348, 100 | 95.8655, 99.7688, 100 | 0.6, 0.5, 0.2 | 878, 843, 846 |
| Third | 01360d64 | 98.6288, 99.9907, 99.9922 | 99.1266, 99.9979, 99.9982 | 1.3, 0.9, 0.2 | 870, 824, 834 |
| | 656a4563 | 99.8575, 100, 100 | 99.9340, 100, 100 | 0.5, 0.2, 0.1 | 833, 832, 838 |

That shows no regression: the misses follow the stolen time. The load that holds on a contended host is below 4.5M, and was not searched for.

## Stalls, capacity and the origin's region

c982cda8, seeds 7201 to 7203, at full size.

| Scenario | Figure | Runs |
| --- | --- | --- |
| `gateway-stalls` | Go, cluster and standalone clients, from the restart | 100% in all nine |
| | Whole run, %; late reads | 99.9746, 99.9718, 99.9557; 2,520, 2,784, 4,386 |
| `sidecar-stalls` | From the restart, and the whole run | 100% in all six |
| `donor-stalls` | Whole run, %; late reads; stolen cores | 99.9220, 99.9943, 99.9971; 8,447, 605, 309; 0.5, 0, 0 |
| `region-wipe-at-capacity` | Other regions, %; their refused reads | 99.9715, 99.0928, 99.9621; 10,080, 259,559, 8,544 |
| | r1, %; capacity, reads/s | 74.4, 67.7, 76.7; 1,760,648, 1,614,521, 1,244,966 |
| `origin-region-loss` | Resident keys, from the fault and from the restart | 100% in all six |
| | Longest time without a write; without a miss answered, s | 0.62, 0.78, 0.78; 2.35, 2.37, 2.39 |
| | Keys that were not preloaded, from the restart, % | 99.88, 99.83, 99.66, with none refused |

## One core

a646cd26, in thousand keys per CPU-second. Each figure is the median and range of `--items 1000000 --repeats 3 --duration 1s`.

| `read-cost` | Current | 774188c | Valkey 9.1.0 | memcached, medians |
| --- | --- | --- | --- | --- |
| `GET` at depth 32 | 1,280 (1,199-1,327), 1,435 (1,125-1,697), 1,589 (1,455-1,789) | 1,410 (1,204-1,490), 1,488 (1,409-1,733), 1,483 (1,385-1,653) | 928 (636-990), 941 (846-979), 1,012 (961-1,044) | 494, 530, 578 |
| `MGET` of 24 | 1,275 (1,257-1,288), 1,282 (1,273-1,310), 1,277 (1,240-1,461) | 1,381 (1,107-1,402), 1,292 (1,251-1,407), 1,163 (1,157-1,296) | 1,212 (1,102-1,215), 1,218 (1,155-1,338), 1,173 (1,046-1,198) | 525, 484, 514 |
| Unpipelined | 95 (76-104), 78 (68-106), 100 (81-103) | 96 (87-101), 69 (64-97), 80 (70-88) | 104 (101-107), 91 (68-103), 100 (92-100) | 104, 78, 85 |

The [earlier ratios](hit-path.md) were 1.94 and 1.23. 774188c is as far below them here, so the difference is not from a change since that release. Valkey was faster on this host.

| `gateway` | Current | twemproxy 0.5.0 |
| --- | --- | --- |
| 8 items, Zipf | 631 (558-720), 569 (422-716), 700 (614-793) | 372 (306-436), 361 (352-430), 434 (423-443) |
| 8 items, uniform | 545 (535-558), 524 (507-536), 479 (439-519) | 339 (324-360), 334 (332-336), 343 (290-356) |
| 24 items, Zipf | 583 (554-606), 579 (550-600), 649 (585-693) | 202 (154-208), 186 (143-228), 227 (216-235) |
| 24 pipelined `GET`s | 334 (256-381), 512 (509-513), 379 (357-388) | 127 (126-151), 180 (178-180), 153 (140-157) |
| An uncached page's median, µs | 541, 516, 508 | 469, 463, 518 |

### The gateway's loss

54d5f171 had measured 1.89 to 2.26 times twemproxy, so it alternated with c982cda8. A second series ran the builds around the two redesigns, with `--no-reads-peers`. Each build ran its own `bench`. The figures are medians of three.

| Series | Build | 8 items, Zipf | 8 items, uniform |
| --- | --- | --- | --- |
| 1 | 54d5f171; its twemproxy | 879, 844, 783; 486, 474, 503 | 725, 673, 721; 507, 424, 479 |
| | c982cda8; its twemproxy | 726, 745, 828; 489, 437, 485 | 634, 609, 638; 473, 453, 438 |
| 2 | 54d5f171 | 657, 642, 569 | 594, 557, 547 |
| | 774188c | 588, 662, 624 | 546, 601, 564 |
| | 40d5e570, before the dispatchers | 591, 565, 661 | 581, 590, 582 |
| | f860bfb2, with them | 600, 565, 601 | 572, 554, 584 |
| | 9b4fa14f, before the near cache | 571, 470, 633 | 568, 535, 612 |
| | 033bf566, with it | 665, 644, 671 | 563, 590, 635 |
| | 656a4563 | 658, 509, 698 | 496, 481, 622 |

54d5f171 itself reached only 1.56 to 1.81 times twemproxy here. At Zipf, the loss of the first series did not repeat. On uniform traffic, the current build was 10% to 16% slower than 54d5f171 in five of six pairs, and 14% faster in one.
**Wrong guesses:** the dispatchers and the near cache. The loss probably came after 033bf566, and was not located.

## Cores, warm-up and restart

a646cd26.

| Benchmark | 1 core | 4 cores | 8 cores |
| --- | --- | --- | --- |
| `gateway-cores`, thousand keys/s, medians of three | 582, 622, 589 | 1,695, 1,570, 1,825 | 3,357, 3,401, 3,319 |
| The range of its nine samples | 408-665 | 1,478-1,992 | 2,968-3,640 |
| `recovery --items 3000000 --repeats 1`, s | 6.67, 3.35, 3.18 | 1.48, 1.54, 1.58 | 1.36, 1.35, 1.31 |
| Valkey in the same runs | 8.09, 6.83, 6.66 | 7.04, 7.38, 6.72 | 8.32, 7.28, 6.93 |
| The recipient's CPU time per entry, ns | 667, 335, 312 | 385, 390, 408 | 510, 490, 467 |
| `restart --items 3000000 --repeats 1`, with its memory, s | 0.403, 0.119, 0.104 | | |
| The same from snapshots | 2.83, 2.13, 1.94 | | |

The first warm-up cost twice the CPU time of the others, probably for the first touches of a fresh virtual machine's memory.

## PostgreSQL

c982cda8 on PostgreSQL 18: `bench postgres --repeats 1 --postgres-duration 4s --postgres-only 'pgbench|Through'`. No read was refused.

| Writes | Rows/s |
| --- | --- |
| `pgbench`, one row per transaction, 32 connections | 33,928, 30,985, 32,831 |
| Through Lodestar, uniform | 132,608, 124,080, 125,498 |
| Through Lodestar, Zipf | 89,466, 78,099, 89,307 |
