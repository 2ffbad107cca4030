# The gateway

## Problem

A node's cost follows the number of processes that talk to it. On 60 one-core machines, 48 Go clients per region raised node CPU from 28% to 65%
at the same load. Stock clients cannot fail over to another region at all. Killing a region's nodes left 0.1-0.2% of its writes unknown.

## Writes: straight to the origin

Three builds ran alternately, three times each: `lodestar up --items 1000 --gateways-per-region 1 --region-rtt 60ms`, on 4 cores of a shared AMD EPYC
with a load average above 100. 64 RESP connections wrote new keys to r1's gateway for 9 s, closed loop. Both of r1's nodes were paused from 3 to 5 s,
and killed at 8 s. At 1 s, another connection pipelined 100 writes of one key.

| Path | Unknown writes | Median before the faults, ms | Slowest from the faults, ms | Pipelined writes acknowledged |
| --- | --- | --- | --- | --- |
| Through the owner, never resent | 131 of 3,711; 161 of 3,860; 136 of 3,785 | 134, 131, 132 | 954, 951, 955 | 7 in 0.95 s |
| Through the owner, resent under an ID (785e7f4) | 0 of 3,970; 4,005; 4,000 | 132, 131, 133 | 319, 324, 323 | 7 in 0.94 s |
| Straight to the origin | 0 of 4,463; 4,502; 4,425 | 130, 128, 132 | 145, 178, 145 | 100 in 0.13 s |

The direct path was kept, and ea973da removed the other. A resend can overtake a later write, so with IDs a connection's writes of one key went one
at a time. Naming the predecessor in the ID would lift that limit; it was not built. IDs also need a table at the origin.

The ID was a nonce and a log offset that the gateway had seen before the first send. An age would not do, because a copy can be delayed for any time.
With the offset, an origin that has restarted or evicted entries knows which IDs it cannot judge.

What the direct path costs: an acknowledgement arrives before the owner has the record, and a value above the inline limit is in no node's store.
Writes are still lost with a node for Go clients that bypass gateways, and while a gateway cannot reach the origin and uses nodes instead.

## Floors

These were reasoned, not measured against each other.

| Option | Objection |
| --- | --- |
| One per partition | Each acknowledgement holds back the partition until the log reaches its owner. At 7,500 writes/s, 256 partitions and 20 ms, that is about 44% of them at any time. |
| One per hash bucket | A hit's evidence is its node's applied index. A bucket mixes keys of different nodes, so the node that is furthest ahead holds back the others. |
| One per slot, plus its last four written keys (kept) | 1 MiB. A slot has one owner, and an acknowledgement delays only its own key, which a copy of the written value then answers. |

A copy is not judged by the floor, which other keys raise. Every returned version of its key replaces or removes it instead.

## Names

A lease, as cache nodes have, would put gateways in the placement map and delay a replacement by 9 s or more. A gateway has nothing to carry to a new
address, so its name includes the address instead.

## What the hop costs

Steady load on [60 machines](gateway-scale.md). The direct column is one run on another set of machines, with the nodes and the Go client from before the shared router.

| | 2 Go clients per region, direct | 1,000 clients through 3 gateways |
| --- | --- | --- |
| Page p50, ms | 6.5 | 9.0, 10.2, 9.0 |
| Page p99, ms | 27.9 | 22.9, 46.9, 35.7 |
| Median node CPU | 29.8% | 29.2%, 30.8%, 30.8% |
| Further cores per region of 20 | None | 12, of which 6.4 are busy: about 2.8 in the gateways, and the rest in the kernel and the machines' tunnels |

Hot copies answer 35% of the reads, which is why three gateways cost the nodes no more than two clients. The same 1,000 clients could not be run directly: two generators per region ran out of
their 20,000 file descriptors while connecting. Direct clients that the nodes pace were not built.

## Wrong guesses

- The first design had no link to the log, and made its first reads strict to learn a head. But the config file lists no cache node, so a gateway needs the log for its first map anyway.
- Dividing the slots among gateways by weight splits every page of a cluster client. Each client gets nearly all slots on one gateway instead.
