# Routing across shards

## Problem

Any key must work at any gateway and from one seed address, and a dead shard may cost only its own keys.

## One router or one per shard

These were decided by reasoning; the alternatives were not built.

| Option | Objection |
| --- | --- |
| A router per shard | Each would spend the whole message budget, and a page would become one message per shard to a gateway. A region's silence is also clearer from all its nodes. |
| One router, with a table and budgets per shard (kept) | The shards share one goroutine's turns, which bounds a process at 1 to 2 million keys per second. |

## Finding the other shards

The config file lists no cache node, so only a shard's log knows its nodes.

| Option | Objection |
| --- | --- |
| Every node follows every log | Each replica would serve a third of the fleet, which shards exist to prevent. |
| Logs exchange some addresses and put them in their maps | A change in one shard would write to every other's log. |
| A node follows another log only while clients ask it (kept) | The first query goes unanswered, so a client asks every 100 ms. A client of gateways never asks. |

## What a dead shard still cost

Separate budgets were not enough, because a page or a RESP pipeline waits for its slowest key.

| Found by | Cost to other shards' keys | Change |
| --- | --- | --- |
| Reading the code | Operations waited for a stalled node until their deadline: 1 s at a gateway, 3 s in a client. | With several shards they are refused once the silence has lasted 250 ms. |
| `shard-death`, during the restart | Nodes that were not yet ready held reads for 1.2 to 1.7 s, for about 4 s. | Such a read ends after 200 ms. |
| `shard-death`, at the fault | Reads in flight waited 948 ms. A live shard was 99.34% fresh from the fault, and 100% from 1 s after it. | The same limit applies to reads in flight. |

The last row is one run at a tenth of the load, on 3 cores of a busy machine.

Memory is divided by one rule: half of a limit is shared, and the other half is reserved equally. An equal split of all of it would refuse a burst on one key while the other shards are idle.

A gateway that lacks a shard keeps a proportional weight. A stronger penalty was rejected: gateways notice a dead shard at different
moments, and each would see a peer's old weight and declare itself not ready.
