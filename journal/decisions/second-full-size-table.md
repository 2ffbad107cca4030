# The main job at full size, after fewer packets and larger chunks

The fleet, the method and the limits are those of [the first table](where-the-time-goes.md#the-main-job-at-full-size). Two such fleets ran, on hosts as they came.
No run violated a promise or returned a wrong byte, and none is omitted. **Every target is missed, and by more than in the first table.**

## Every run

| Fleet | Build | Plan | Fresh, % | Other regions | Writes acknowledged, % | Withheld from the mean gateway, % |
| --- | --- | --- | ---: | ---: | ---: | ---: |
| 1 | 435883b1, [its first three options](gateway-packets.md#options) on | `steady`, 35 s | 84.7 | | 16 | 16 |
| 1 | The same, all off in gateways and clients | The same | 77.1 | | 55 | 14 |
| 1 | The three on | The same | 75.7 | | 72 | 15 |
| 1 | The three on | `cold-restart` | 61.5 | 74.7 | 53 | 15 to 19 |
| 2 | b6d6ffa3 | `steady`, 35 s | 65.6 | | 73 | 18 |
| 2 | b6d6ffa3 | `cold-restart` | **71.2** | 46.8 | 86 | 18 to 24 |
| 2 | b6d6ffa3 | The same, with half of the load and clients | 99.6 | 95.8 | 99.9 | 11 to 21 |

The first table had 92.6% with 12% withheld. Its build did not run on these fleets, so a regression since then is not excluded; on one machine [none shows](#one-machine).
The first fleet's binary was built before 435883b1 was rebased, so its nodes have the warm-up of 8990905d. Hosts withheld 35% to 58% of the log leader's time, and most writes that failed in its restart were refused for the origin's backlog.

## Where the time goes

The second fleet's restart at the full load. Times are from the start of the first new process.

| | Limit | First | Half | 90% | Last | Long tail |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Node ready, s | | 2 | 2 | 3 | 3 | 0 |
| Hottest 10% copied, s | 1.6 | 9 | 12 | 18 | 87 | 69 |
| Half copied, s | 8 | 21 | 34 | 54 | Over 120 | Over 66 |
| **Warm, s** | **16** | 52 | **84** | Over 120 | **Over 120** | |

The first fleet had 82 s at the median, and the run at half of the load 70 s. A page took 158 ms at the median in r1 and 198 ms elsewhere, and its slowest 1% took 675 and 1,023 ms. The limit is 30 ms while cold, and 4 ms when warm.

Fewer than 90% became warm, so the shares cover the whole run:

| Machines | Computing: the process | Sending and receiving | Disk | Waiting for the host | Idle |
| --- | ---: | ---: | ---: | ---: | ---: |
| 133 restarted nodes | 24% | 37% | 0% | 16% | 23% |
| Their first tenth | 26% | 40% | 0% | 11% | 23% |
| Their last tenth | 19% | 32% | 0% | 24% | 25% |
| 133 donors of r0; of r2 | 14%; 12% | 35%; 32% | 0% | 14%; 16% | 36%; 40% |
| 33 gateways | 35% | 32% | 0% | 20% | 13% |
| The active origin | 18% | 13% | 1% | 20% | 48% |
| The log replica of r0 | 15% | 16% | 2% | 35% | 32% |

| Nodes that were not warm | Waiting for the host | Idle | Queue delay, ms | Why |
| --- | ---: | ---: | ---: | --- |
| cache-r1-5 | 37% | 12% | 34 | A slower machine |
| cache-r1-70 | 29% | 24% | 14 | A slower machine |
| cache-r1-56 | 16% | 19% | 17 | Not traced. It had all but 1% of its entries. |
| cache-r1-79 | 14% | 29% | 12 | It waited, with all but 3% of its entries; probably for a slow donor |
| cache-r1-80 | 7% | 42% | 8 | The same |

## What stands in the way

| Target | Obstacle | Measurement |
| --- | --- | --- |
| 99.999% at full size, with the slowest gateway under 60% busy | The gateways' machines are saturated, and half of their busy time is the network's. | 67% busy and 20% withheld. Clients' calls alone need [about 36,000 packets/s](gateway-packets.md#what-a-gateway-pays-for) per gateway. At half of the load a machine is still 57% busy. |
| | Slow nodes add packets when there is least room. | Each gateway of the first fleet held about 65 of the 399 nodes to keep stalling. A tenth of its reads went to other regions, so it sent 8,000 messages/s to nodes instead of 3,300, and 3,000 hedges/s. |
| Half warm in 32 s, the last in 42 s | A recipient's one core, and its pacing. | On 66 nodes it is 67% busy for 46 s, or 31 CPU-seconds, of which serving takes an estimated 11. Even without its 17% of idle time it would need 38 s. |
| 99.999% at 6M on one machine | The machine is full. | Below |
| Twice Valkey | System calls | [The roofline](read-roofline.md) |

**Wrong guess:** that the hosts pause a gateway for longer than a read's deadline, which no design could hide. A sleeping real-time thread on each of the gateways' 132 cores was at most 101 ms late in the two restarts.
The reads are late for queues, so less work per call would still help.

Not built: sending a stalling node's reads to one local node per partition, with a flag to skip the owner. That would keep them in the existing rounds, and save up to 10,000 of a gateway's 68,000 packets/s. It changes the protocol, and would not close the gap alone.
A fleet with more gateways could not run, because the provider allows 500 machines.

## A sixth of the size

66 nodes, three gateways of four cores in each region, and 95 s from the restart. The builds alternated on one fleet, the new one first, each from a new installation.

| | 8990905d | 216eae48 |
| --- | --- | --- |
| r1 fresh, % | 99.865, 99.989, 99.985 | 99.992, 99.989, 99.9993 |
| Other regions, % | 99.79, 99.93, 94.76 | 99.963, 99.987, 99.933 |
| r1's listed misses in the first two seconds | 13,353, 663, 1,285 | 307, 129, 12 |
| Half warm, s | 49, 51, 52 | 47, 49, 43 |
| 90% warm, s | 63, 71, 80 | 56, 59, 75 |
| The last, s | 64, 77, 92 | 64, 62, over 95 |

The misses at the start fell in each pair. 216eae48 has two changes that were removed afterwards: delayed ACKs at servers, and dialing only one owner. So the final code's gain at the start may be smaller.

## One machine

r1's fresh share in `reference-load`, in percent, with the withheld cores in brackets. Each pair of rows alternated on one machine.

| Build | 6M reads/s | 4.5M |
| --- | --- | --- |
| 8990905d | 17.3 (0.1), 22.1 (0.2), 88.9 (0.0) | |
| 43df3a0f | 88.9 (0.1), 43.5 (0.1), 48.9 (0.2) | |
| 85a4a183 | 16.5 (0.7), 99.4 (0.0), 0 (17), 0 (6.3) | 99.988 (0.4), 100 (0.2), 0.002 (15), 86.9 (0.5) |
| 43df3a0f | 75.3 (0.2), 44.2 (0.4), 0 (15), 43.0 (1.1) | 100 (0.0), 0 (17), 0 (15), 100 (0.1) |

The share follows the host, and no build differs beyond that. At 6M the processes take 27 of the 32 cores, and four stay idle whether the run holds or not; why is still not traced.
`donor-stalls` was 99.991% to 99.992% fresh with 8990905d, and 99.993% three times with 43df3a0f.
