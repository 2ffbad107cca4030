# Where the time of a region's restart goes

## Question

One machine cannot show what limits a restart on 400: there a message is nearly free, and no host is slower than another. On separate machines, how long does each phase take
against the hardware's limit, what do the machines do meanwhile, and why are the last ones last? A second fleet answers what the first raised: which change since 774188c overloads healthy gateways?

Both fleets have the reference size, with 399 one-core nodes of 15M entries, three origin replicas, and 11 four-core gateways and 10,000 clients in each region. The machines are shared VMs, taken as they came,
whose traffic passes through a tunnel on their own cores. The provider allows 500, so no fleet had more gateways. `verify-merge --restart` made the tables from samples of each machine, and its times are up to 2 s too long.

A rehearsal on 66 nodes [found a wrong answer](../defects/routing/late-hedge-answers-another-key.md). **With its fix, no run below violated a promise or returned a wrong byte.**

## The main job at full size

One `cold-restart` of 0e7564a2 with that fix, at 6M reads/s and 150,000 writes/s. Times are from the start of the first new process.

| | Limit | First | Half | 90% | Last | Long tail |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Node ready, s | | 4 | 5 | 5 | 5 | 0 |
| Hottest 10% copied, s | 1.6 | 7 | 10 | 13 | 22 | 9 |
| Half copied, s | 8 | 20 | 31 | 44 | 95 | 51 |
| **Warm, s** | **16** | 42 | **60** | 80 | **Over 120** | Over 40 |

| Reads | Fresh within 250 ms (target 99.999%) | Page p50 | Page p99 | Limit of a page |
| --- | ---: | ---: | ---: | ---: |
| r1, 120 s from the restart | **92.6%** | 99 ms | 390 ms | 30 ms while cold, 4 ms when warm |
| Other regions, from the fault | **94.9%** | 76 ms | 371 ms | 4 ms |

**The limits.** A node receives 1.94 GB. A bare TLS download to an idle node cost its machine 2.91 CPU-seconds per 500 MB (the median of 11, from 2.43 to 3.84), so the bytes alone take 11.3 s of its one core.
Serving kept the median node 29% busy before the fault, which leaves 71%: 16 s. That counts nothing for a process's start, first-touch page faults or storing an entry. A page needs a round trip to a gateway and one to a node, of 2 ms each in a region.

Until 90% were warm, as shares of each machine's time:

| Machines | Computing: the process | Sending and receiving: the kernel, the tunnel and the sampler | Disk | Waiting for the host | Idle |
| --- | ---: | ---: | ---: | ---: | ---: |
| 133 restarted nodes | 29% | 43% | 0% | 14% | 15% |
| Their first tenth, until warm | 29% | 43% | 0% | 11% | 17% |
| Their last tenth, until warm | 26% | 41% | 0% | 21% | 12% |
| 133 donors of r0; of r2 | 13%; 11% | 34%; 29% | 0% | 5% | 47%; 54% |
| 33 gateways | 31% | 33% | 0% | 12% | 24% |
| The active origin | 18% | 17% | 2% | 10% | 54% |
| The log's leader | 11% | 18% | 3% | 15% | 54% |

The process's share includes its own system calls, which are 41% of a recipient's profile in the rehearsal and 23% of a gateway's. A recipient is idle when its pacing keeps room for reads: its queue delay was 18 ms, and its donors' 1.5 ms.

| The last nodes | Warm after | Waiting for the host | A fixed computation, against the mean | CPU per entry, against the mean | Why |
| --- | ---: | ---: | ---: | ---: | --- |
| cache-r1-54 | 110 s | 15% | 1.06 | 1.7 | Each entry cost more; not traced |
| cache-r1-7 | 112 s | 29% | 1.21 | 1.5 | A slower machine |
| cache-r1-30 | Over 120 s | 32% | 0.83 | 1.6 | A slower machine |
| cache-r1-48 | Over 120 s | 11% | 1.43 | 1.6 | A slower machine |
| cache-r1-8 | Over 120 s | 53% | 0.81 | 1.4 | A slower machine |

None had more entries than the others, or a fault. A slow node also pays for serving for longer, which raises its cost per entry.

**The machines were busy, mostly with packets.** Neither the donors, the origin, the log nor a disk limited the restart.

## Why reads are late

Reads were late before the fault too, and at nearly all gateways. A gateway at the mean load moves 32,000 packets/s each way. Its 12,000 calls a second explain 24,000 of them, because each side also acknowledges,
and its rounds to nodes 7,000. Its tunnel is one thread, which takes 0.62 to 0.72 of a core. Gateways began to miss between 220,000 and 250,000 keys/s, against a mean of 182,000, so a region has room for the loss of about two of its 11.
In the second fleet, hosts withheld 0.3 to 0.7 cores of the mean gateway, and over 1 core of one to three in most regions.

The withdrawal of a gateway that [keeps stalling](stalling-hosts.md) then does harm. Its peers reported spare capacity until their queue was 40 ms, took its clients, overloaded, stalled, and were withdrawn in turn.

Each run below is 50 s of the steady load, with one variant in each region, and the variants rotate over the regions. A cell is the fresh share in percent and, in brackets, the cores withheld from the mean gateway, which explains much of the spread.

| Gateways | r0 | r1 | r2 |
| --- | --- | --- | --- |
| 774188c | 62.7 (0.47) | 91.6 (0.48) | 93.0 (0.43) |
| c0d6ea6b | 84.7 (0.43) | 89.0 (0.55) | 86.3 (0.46) |
| (a) A verdict needs 150 ms of stalls | 74.9 (0.60) | 95.4 (0.32) | 78.7 (0.74) |
| (a), and no gateway is withdrawn | 92.9 (0.46) | 92.7 (0.59) | 96.0 (0.44) |
| (a), one dispatcher, and `TCP_QUICKACK` off | 58.5 (0.56) | 69.7 (0.50) | 69.7 (0.54) |
| (a), (b) and (c) | 94.7 (0.46) | 99.6 (0.29) | 96.5 (0.39) |
| *Half an hour later:* c0d6ea6b | 87.7 (0.37) | 89.6 (0.33) | 78.2 (0.43) |
| **(b) The weight falls after 100 ms of a 15 ms delay, not 250 ms of 40 ms** | 90.5 (0.47) | 96.2 (0.43) | 95.1 (0.34) |
| (a), (b), and (c) connections move after 250 ms of queue, not 1 s | 99.0 (0.29) | 97.0 (0.33) | 94.0 (0.40) |

**Chosen: (b),** f01e5838. It gained in each region, and it also keeps a gateway from being withdrawn onto peers that are nearly full. Adding (a) and (c) was better in two regions of three, on quieter hosts.
But (a) delays the verdict on a process that really keeps stalling, to 5.3 s in one seed of `TestStallingGatewayLosesAndRegainsItsReads`, and it showed no gain alone; it is in 80d39db9. With (c), one queue of 300 ms closes connections.
Of the stalls that gateways detected, 47% lasted over 100 ms, so the guess that most verdicts came from harmless ones was wrong.

Two further runs of (a) to (c) had 96.0 and 91.2, at 0.39 and 0.45 cores withheld. On top of that, these gained nothing visible in two runs each, the first four without withdrawals: a delay of 8 ms (92.6 and 82.4, at 0.34 and 0.72 cores withheld); rounds of twice the length (97.0 and 73.8, at 0.33 and 0.72), since queueing gateways already use them;
`TCP_QUICKACK` off after each write (90.6 and 85.6, at 0.46 and 0.58), which saved about 2,000 packets/s; that change alone (90.3 and 96.7, at 0.46 and 0.38); and a verdict at 500 ms (95.6 and 92.2, at 0.41 and 0.57).

At 0.6 of the load and clients, 774188c had 98.6 and 98.2, c0d6ea6b 99.9 and 98.7, and (a) to (c) 99.8 and 99.3. A cold restart with (a) to (c) at that load was 98.4% fresh in r1 and 98.6% elsewhere; half of its nodes were warm after 74 s, and 90% after 116 s.
A gateway's machine was still 55% to 62% busy. On the 66 nodes, with two gateways per region, 774188c had 70.2% in r1, and 0e7564a2 96.8% and 94.4%.

Eight runs gave no result, because generators started too late, missed a slow peer before the start, or met the port of one that still waited. One origin handover happened by itself, after a disk write of over 700 ms.

## What stands in the way

| Aim | Now | Obstacle and its measurement | Not tried |
| --- | --- | --- | --- |
| 99.999% | 90% to 96% without a fault | At 19 µs a packet, the 48,000 packets/s of a gateway's calls alone take 0.9 cores, and the tunnel's one thread is at over 0.6. A host that withholds a third of its time saturates it. | Half as many gateways again; fewer, pipelined connections through sidecars; balancing by announced load, since the busiest gateway had 1.2 to 1.6 times the mean |
| Warm within twice the limit | 3.8 times at the median | A median recipient spends about 24 s in the kernel and the tunnel, of which the bytes explain 11. The rest is small messages: it exchanged 1,900 packets/s each way, against 700 before the fault. | Larger chunks from fewer donors; no resident reads until a node holds its hottest entries |
| The last node within 1.3 times the median | Over 2 times | Four of the last five had a slow host or processor | A slow recipient that sheds partitions to warm neighbours |
| 99% local | Not reached; 97% when warm | Reads of nodes that keep stalling go to another region | |

## Questions for the last code

A fleet of the reference size takes 70 core-hours to start, and only 55 were available. So both questions get a part of their size.

1. With a sixth of the reference fleet, and gateways that are not short of CPU time for their packets, do Go, sidecar and direct Redis clients hold 99.999% on hosts that really are slow?
   The faults are a cold restart, the silent loss of the origin's region, a pause of 90 s and a trim of the log. One machine cannot answer this, because its processes share one host's stalls and pay nothing for a packet.
2. Does a node of eight cores carry its share of five times the reference load, 830,000 reads/s and 125,000 writes/s, through a region's restart? On one machine the generator and the nodes compete for the same cores.

The fleet is that of the [performance page](../../docs/reference/performance.md#separate-machines), which has the fresh shares. No run violated a promise, and none of 1.45 billion answers had a wrong byte.
Nothing was changed between the runs, and no run is omitted. No machine time was left after the sixth.

### A sixth of the reference fleet

The gateways had 82,500 keys/s each instead of 182,000, on three cores instead of four. That is the remedy that the table above lists as not tried, and it removes the steady misses: in the first restart no read was late outside two seconds.
With two gateways per region, the rehearsal had 96.8% and 94.4%, on other hosts.

| Seconds from the restart | Limit | First | Half | 90% | Last | Long tail |
| --- | ---: | --- | --- | --- | --- | --- |
| Node ready | | 2, 2, 2 | 2, 2, 2 | 2, 2, 2 | 2, 3, 2 | 0, 1, 0 |
| Hottest 10% copied | 1.6 | 6, 7, 6 | 7, 8, 7 | 9, 10, 11 | 12, 13, 13 | 3, 3, 2 |
| Half copied | 8 | 19, 19, 21 | 23, 27, 23 | 33, 39, 43 | 48, 46, 48 | 15, 7, 5 |
| **Warm** | **16** | 34, 34, 38 | **47, 47, 44** | 63, 68, 70 | **88, 76, 82** | 25, 8, 12 |

The three figures are the first cold restart, the loss of the origin's region, and the second cold restart. The limit is counted as above. A page of the restarted region took 39, 43 and 38 ms at the median, against a limit of 30 ms while cold,
and its slowest 1% took 106, 116 and 137 ms.

| Until 90% were warm, first restart | Computing: the process | Sending and receiving | Disk | Waiting for the host | Idle |
| --- | ---: | ---: | ---: | ---: | ---: |
| 22 restarted nodes | 35% | 40% | 0% | 13% | 13% |
| Their last tenth, until warm | 35% | 39% | 0% | 19% | 9% |
| 22 donors of r0; of r2 | 17%; 15% | 39%; 34% | 0% | 5%; 3% | 39%; 48% |
| 4 gateways of r1 | 23% | 35% | 0% | 8% | 34% |
| The active origin | 18% | 23% | 5% | 2% | 53% |
| The log's leader | 19% | 29% | 5% | 35% | 12% |

The last two nodes were warm after 73 and 88 s. The host of the first withheld 23%. The second had an ordinary host and 2.1 µs of CPU time per entry, against a mean of 1.1, which was not traced; it was also next to last in the other cold restart.
**The recipients were busy,** so the next gain is less work for each: half of their busy time is packets.

**The late reads are at the start.** Of the misses that the generators listed for the restarted region, the first two seconds after the restart have 657 of 657, 9,270 of 10,942, and 11,355 of 12,231.
In the second run those seconds left the near donors 20% idle on average, against 52% before, and the busiest 1%. Their hosts withheld 11% instead of 3%. The refusals were those of servers without capacity.
Whether the handshakes, the first scans or the initial transfer rate matters most was not isolated. A slower or staggered start of the transfers is the obvious trial. It was not made, because no allowance was left to measure it, and one machine does not show the symptom.

In `trim-and-pause`, r2's misses are spread over the run, and its gateway with the most of them had a host that withheld 49%. Of r1's, 83% fall in two seconds that have no fault of the plan. The trimmed nodes were ready at once, and the one that was inspected was warm 35 s later.

### Large nodes

| Two restarted nodes of 21 GB | At 5M reads/s | At 2M reads/s |
| --- | --- | --- |
| Hottest 10% copied, s | 88; over 120 | 17; 25 |
| Copied, MB/s | 35; 9 | 130; 30 |
| Their hosts withheld | 6%; 57% | 9%; 58% |
| Their processes; idle | 21%, 65%; 15%, 24% | 22%, 58%; 14%, 23% |
| Donors: process, sending, host, idle | 32%, 12%, 13%, 43% | 19%, 10%, 11%, 59% |
| Donors' queue delay, ms | 11 to 18 | 1 to 3 |
| Page p50; p99, ms | 95; 392 | 55; 100 |

The second run began while r1 was still warming from the first. The limit was not measured on these machines. The tunnel is one thread, and if all of the 5.8 CPU-seconds per GB measured above were its work, it would move 170 MB/s,
or 21 GB in two minutes. The target of 40 s needs 525 MB/s.

**These machines mostly waited.** At 5M a donor used 2.6 of its 8 cores, yet its requests queued, and it sent at the minimum rate of 2 MiB/s when it was sampled. In a profile of 5 s, its node-wide turn ran for 0.71 cores, counting the workers' sections:
0.18 for relayed writes, 0.12 for the log, and 0.18 for a snapshot's scan. A host that withholds a third of the time saturates that turn. Reads of the node with the slowest host were already half late or refused before the fault, with only one other node in its region.
The next steps are to take write replies and snapshot scans out of the turn, and to let the minimum rate grow with the cores. Neither was built.

A recipient with 2,048 partitions spent 0.24 cores in `RequestChunks`, which asks each idle transfer for a donor while both donors are at their limit of requests. That is a consequence of the slow donors, and a fleet of 36 nodes has a sixth as many partitions per node.
