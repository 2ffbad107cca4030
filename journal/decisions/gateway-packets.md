# A gateway's packets and wake-ups

## Question

At full size the gateways' machines run out of CPU time, half of it for packets ([the table](where-the-time-goes.md#why-reads-are-late)). One machine cannot show that, because a packet on loopback is nearly free.
With the real fan-out and the real load of one gateway, which packets and system calls does it pay for, and which can go?
The smallest fleet that answers it has three gateways of four cores, 133 nodes as processes on four machines, and the origin 60 ms away.
The main job then runs [at full size again](second-full-size-table.md), to show what the changes gain there, and at a sixth of it, to alternate the builds.

## What a gateway pays for

Socket counters of one gateway of 8990905d, at 260,000 keys/s from 2,333 active connections:

| Packets a second | In | Out | Least |
| --- | ---: | ---: | --- |
| Clients' calls and their replies | 17,200 | 17,200 | The same: a client makes 13 calls a second, so it has nothing to batch |
| Statuses that had a write of their own | | 4,600 | 0 |
| Bare ACKs | 15,700 | 11,200 | About 12,000 and 5,000: Linux delays an ACK by 40 ms at most, and a write to another region takes longer |
| Nodes | 5,100 | 5,200 | 3,300 each way, in rounds of 40 ms |

That is 4.4 packets and 2.9 reads and writes of a socket per call, or 0.29 and 0.19 per key. **The guess that gateways times nodes dominates was wrong** while no node stalls: clients cause 87% of the packets.
The process took 1.44 cores, a quarter of that in system calls, and its profile is flat. The tunnel took 1.4, of which one thread had 0.75.

Two of the costs grow with the load, so they deepen an overload:

- A gateway that has had a queue changes its weight every 50 ms, and each Go client got the new status in a packet before its reply, and acknowledged both.
- Linux delays ACKs only on a connection whose writes follow its input within 40 ms. After one slower reply, the next request is acknowledged at once. A client that pauses between calls never gets into that mode.

## Options

435883b1 has each behind a switch. Two gateways ran at 1.43 times the mean load of the reference fleet, for 14 s each, in this order. Each row adds to those above it. A cell has both gateways.

| Change | Packets per call | Process, µs per call | Withheld, cores | Fresh, % | Page p50; p99, ms |
| --- | --- | --- | --- | ---: | --- |
| None | 4.1, 4.5 | 87, 84 | 0.25, 0.35 | 92.74 | 71; 271 |
| **The status shares the reply's write** | 4.1, 4.3 | 78, 93 | 0.10, 0.22 | 99.96 | 45; 163 |
| **`TCP_QUICKACK` off after a write that follows a pause,** in servers and the Go client | 4.0, 3.4 | 105, 75 | 0.30, 0.20 | 99.13 | 52; 238 |
| Go clients' requests share their loop's turn | 4.0, 3.6 | 90, 85 | 0.23, 0.24 | 96.60 | 47; 217 |
| The clients' loops poll every 3 ms during long rounds | 3.7, 3.8 | 91, 72 | 0.21, 0.04 | 99.95 | 44; 130 |
| Rounds of 30 ms instead of 20 | 3.7, 3.8 | 89, 82 | 0.16, 0.06 | 99.70 | 52; 192 |
| Huge pages for the Go heap, by the kernel's setting `always` | 3.8, 3.6 | 85, 75 | 0.38, 0.10 | 99.80 | 49; 196 |
| None | 4.9, 4.2 | 98, 83 | 0.24, 0.35 | 98.38 | 72; 245 |

The fresh share follows the withheld time as much as the change, and the packets to nodes depend on whether a gateway was queueing. The counts of the clients' packets are steadier:

| Per call | None | The status | Also the ACKs |
| --- | --- | --- | --- |
| Writes to clients | 1.07 to 1.50 | 0.93 to 0.95 | 0.83 to 0.95 |
| Bare ACKs from them | 0.90 to 0.97 | 0.84 to 0.85 | 0.56 to 0.67 |
| Bare ACKs to them | 0.73 to 0.89 | 0.54 to 0.80 | 0.48 to 0.66 |

**Kept:** the status, and the ACKs in the Go client. e494174c also delayed them in servers, for about 0.1 packets per call. A tester showed that a client with Nagle's algorithm then waits 40 ms longer for a request in two writes, so 4ee1e63e removed that half.
The kept changes save about 0.3 to 0.6 of 4.4 packets per call; they were not measured again without it.

**Removed:** the shared turn, 5a20c9c1, with which the gateways of `reference-load` took 12.0, 12.4 and 12.5 cores, against 11.4, 12.1 and 12.3; prefetching a gateway's state in steps of 8, d3d3dd1d,
with which four cores answered 1,735, 1,655 and 1,602 thousand keys/s, against 1,574, 1,603 and 1,641, and eight cores no more than before; polling, whose gain of 7% of the process's time is within the noise, and which adds to each page's latency; and longer rounds, which replace packets to nodes by ACKs to clients, because more replies then take over 40 ms.
Huge pages saved 6%, which is within it too. The process cannot ask for them without losing the bound on its resident memory, so that stays the kernel's setting.

Designs that change who talks to whom were compared by these counts, and not built:

| Design | Packets of a gateway at the mean load | Why not |
| --- | --- | --- |
| Today's | 50,000, measured | |
| Twice as many gateways with half the cores | 31,000 on two cores | Each still sends a round to every node, so the packets per core rise by a quarter, and a node's double |
| Go clients write through the nodes | 41,000 | A write would no longer raise its gateway's floor, and it would fail with its node, in the main job's own fault |
| Clients share a sidecar | Falls with the clients per host | It exists, and is the deployment's choice |

An earlier series of seven runs is omitted. Its generators started while both gateways restarted, so 900 Go clients dialed the 133 nodes, whose logs then show handshakes that time out. The gateways reached no owner of many keys for up to 20 s,
and the runs were 44% to 100% fresh. A fleet of one region can meet that too; see the known issues.
