# Hosts that stall

## Problem

On 400 machines the main job reached 99.6% to 99.8% fresh, mostly through gateways on slow hosts. One machine shows the same with SIGSTOP: stalls of 20 to 500 ms, log-uniform, for 30% of the time.
A cycle then lasts 500 ms on average, and 39 ms of it lie more than 190 ms before the end of a stall, so 8% of that process's reads from another region are late unless they move.

| Cause, from late reads in the simulation | Timeline |
| --- | --- |
| A client pinged a gateway after 80 to 110 ms of silence, and resent 50 ms later | With ticks and a read in another region, 210 to 280 ms |
| A remote node counted as stalled a round trip plus 50 ms after its last input | Its oldest read was then 180 ms old. A hedge at 130 ms covered only the first move. |
| Nothing remembered a stall | Each one hit the process's full share again |
| A gateway lowered its weight only for a queue that it saw | A stall leaves none, so stock clients never moved |

## What the literature offers

From the abstracts and introductions of Prequal (NSDI 2024) and C3 (NSDI 2015), and from memory for their rules. C3 ranks replicas by response time and the cube of an estimated queue, from the
client's own replies. Prequal ranks them by requests in flight and latency, from asynchronous probes. Both look for a queue, at each request. A stalled process has an empty queue and normal latency
until the next stall, a small client sends a few pages a second, and a stock client ranks nothing. What carries over is Prequal's point that probes must be independent of requests, and C3's warning about herds.

## Choice

| Design | Its share during the stalls | After them (before: 32%) | Busiest other gateway, worst seed | Reads over 50 ms |
| --- | ---: | ---: | ---: | ---: |
| Each client takes the least peak delay times the cube of its queue, 80e70470 | 3.6% | 24% | 73% | 0.83% |
| Other gateways judge; clients spread by weight, and also skip one that they saw stall twice | 0.09% | 32% | 55% | 0.09% |

These are 20 seeds of `TestStallingGatewayLosesAndRegainsItsReads`, from 2 s after the first stall. In the first design every client has to meet a stall itself, and again after each decay.
On real processes it had one run of `gateway-stalls` on four contended cores, at 0.15 of the load: 99.988% for Go clients, and 98.2% and 98.9% for stock ones. The second design had 99.967%, 99.6% and 99.6% there,
at another time. That noise hides any difference for Go clients.


The second was chosen. `routing.Link` remembers stalls for every kind of link, so the same rule moves reads off nodes, and fills off remote owners.

- **Two stalls, not one.** A single pause predicts nothing, and would close a gateway's connections. The verdict came 0.45 to 2.06 s after the first stall, with a median of 1.16 s, in 40 seeds; an earlier 20 had 2.4 and 3.4 s.
  In those the process had drawn only stalls under 70 ms, which cost no read. Counting stalls of 25 ms would be sooner, and would also accuse every host with a garbage collector. It was not tried.
- **Memory grows to 8 s.** With a flat 4 s, one seed in eight cleared a gateway that still stalled, and lost a page.
- **Gateways judge gateways.** Nodes cannot tell a stalled gateway from an idle one, and may be the region that is down. Clients are not trusted. Three judges in a ring keep the cost constant:
  9 gateways used 0.1 to 0.2 cores more in sum. The verdict is an announcement frame, which an older gateway ignores.
- **Leaving is stricter than staying away.** At first a gateway returned whenever its peers' weights dipped, which any 250 ms of noise caused. Now the judges retract after a second of queue.
- **No `MOVED`.** A cluster client's data connections look like a standalone client's, to which `MOVED` is an error, as it is to go-redis with the documented settings. A closed connection works for both.

## Hedges

| Step | Result in the simulation |
| --- | --- |
| Hedge after the mean reply plus four deviations, up to 125 ms | Worse than expected: 24 to 66 late reads per seed with one gateway stalling. When a region died, every client hedged a page for nothing (1.1% of reads), spent its budget, and inflated its timeout. |
| Ping first, hedge if the pong is 20 ms late, and cap the margin at 50 ms | No late read in 6 seeds, and no hedge without a stall once the timeout started from the round trip |
| Also sample the reads that a hedge has ended | Needed, or a slow link's timeout never rises. A bug then sampled each such key, and one stall raised the timeout to its limit: 156 late reads in 8 seeds. It now samples once per frame. |
| If all owners keep stalling, send to two of them, and not to a substitute | With two stalling donors, avoidable late reads fell from 108 to 60 in 12 seeds |

A stall used to replace a hedge by a new attempt on the same node, which lost its head start, and the refusal of a process that had just resumed ended a read whose hedge was about to succeed. Both now promote the hedge.
A client of one page per second never saves 24 hedges at 5%, so it may borrow one page.

`TestReadsStayFreshWhileHostsStall -first-stall-seed 201 -stall-seeds 16`, with 1.7 million reads of Go clients per row, counted from before the first stall. These seeds were not used in development.

| Stalling | 5d96ac2b | Now | Further attempts, then and now |
| --- | ---: | ---: | --- |
| Nothing; a region restarts empty | 100% | 100% | 0%, 0% |
| One gateway of that region | 99.934% | 100% | 1.2%, 0.4% |
| One node of each donor region | 99.989% | **99.9945%** | 1.9%, 1.1% |
| A tenth of all | 99.967% | 99.9997% | 1.9%, 0.4% |
| A tenth of all; a region restarts empty | 99.880% | **99.9971%** | 2.2%, 0.6% |

## Real processes

The three scenarios ran together on an idle 32-core machine at half of their load, alternately, with the seeds 901 to 903. The cells are fresh shares, in percent.

| Scenario, clients | 5d96ac2b | d3797223 |
| --- | --- | --- |
| `gateway-stalls`, Go | 99.79, 100, 99.97 | 100, 100, 100 |
| The same, cluster | 98.12, 98.43, 97.41 | 100, 100, 100 |
| The same, standalone | 98.15, 98.76, 98.39 | 100, 100, 100 |
| The same, all regions with the first stalls | 99.56, 99.67, 99.53 | 99.963, 99.986, 100 |
| `host-stalls`, Go | 99.985, 99.989, 99.976 | 100, 100, 99.9997 |
| The same, cluster | 99.32, 99.50, 99.37 | 100, 99.98, 99.96 |
| The same, standalone | 99.42, 99.48, 99.19 | 100, 99.98, 99.97 |
| `donor-stalls`, all | 99.938, 99.916, 99.981 | **99.983, 99.982, 99.998** |

The scenarios' standalone clients model a host name with several addresses. Behind HAProxy 2.6, 30 go-redis clients lost none of 11,811 reads in 20 s of stalls, and 30 cluster clients lost 2 of 11,798
(`TestStockClientsLeaveAStallingGateway -stall-duration 20s`, one run, in one warm region). Both had left after 3.2 s, and cluster clients were back 10.4 s after the last stall.

An earlier comparison, of 24206733 at the full load, ran on a host that withheld 15% to 40% of the CPU time, and more from the new build in two of three pairs. Whole runs were 95.6% to 99.6% fresh before, and 90.5% to 99.98% after.
It suggested the gateway's early return, above. To rule out that hedges worsen a shortage of CPU, both builds then ran a short `host-stalls` on four saturated cores: 60%, 40% and 30% before, and 54%, 41% and 43% after, with 3% to 7% more messages to nodes.
The overload simulations pass. The overload scenarios were not compared at full size.

## The roofline of the miss

While a region is empty, a key has two copies. With one of four nodes stalling in each donor region, a sixteenth of the keys have both on stalling hosts, and both are stalled for a read's whole
250 ms about 0.1% to 0.6% of the time. The test counts those reads: 60 of the 96 late ones above, or 0.0035%, and 0.011% in another 16 seeds. No routing among caches reaches 99.999% there.
A RESP client loses the whole page, and the pages behind it. The other late reads fall mostly before the verdicts, where one read meets two stalls in a row.
The test exempts both kinds, and the keys whose copies are all on stalling hosts, so its passing does not show the target. It reports the share without exemptions as an expected failure.
`TestReadsStayFreshWhileTwoStallsOverlap` has each kind with single stalls of 500 ms: 465 of 14,112 reads were late with both copies stalled, 21 of 13,752 with a gateway and then a donor, and none with one stall.

Only the origin has a third copy. A hedge to it was designed and not built. It needs a third attempt per read, a mark on the wire, and a fill that survives admission's refusal. It would answer at
180 to 240 ms, and a double stall of 400 ms in `donor-stalls` would ask for over 3,000 reads from a budget of 1,200 a second. At the reference size, with a tenth stalling, it would take
about 1,000 of 40,000 reads/s, so it is worth building if that case matters.

## One policy

`rpc.Link` and the router now share the probe interval (25 and 20 ms before), stall detection with its history, the base round trip and the clock sample. The reply timer replaces two hedge delays,
a remote margin and a smoothed gateway delay. They keep their own dial queues, idle pings and silence timeouts, and the code that drives `routing.Schedule`. A fill still forwards to a local owner that keeps
stalling, and moves on after 50 ms, because a miss must reach that owner anyway.
