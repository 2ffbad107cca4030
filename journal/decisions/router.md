# One router for the Go client, the gateway and the simulation

## Problem

The Go client's failover lived in 64 methods that read the clock and owned sockets, so neither a gateway nor the simulation could use it. It resent a stalled
link's reads over up to 8 routes without a budget, recognised refusals by their text, and linked to every node. At twice its capacity it answered 5-15% in time.

`internal/router` is now a state machine, with one socket driver. Unless stated, figures are from `bench/fanout`: 135 mock nodes behind the real servers, loopback without TLS, pages of
24 keys, open loop, no writes, with the load loop's own CPU included. "Shared" means 2 cores of a 32-core AMD EPYC at a load average of 100 to 200.

## Deadlines without a timer per request

A link's attempts are a ring in order of age. A cursor visits an attempt once, at 150 ms, and only then does its operation enter a heap. So a hit touches no timer and allocates nothing.

## Batching by demand

A token bucket that is charged per message sent would run at its full rate under any heavy load. The budget is instead charged with the messages that sending at once would take.
Below it nothing waits; above it all links send in rounds, at the earlier intervals. At 24,000 keys/s on a machine of its own, three alternating runs:

| | Page p50, ms | Page p99, ms | µs per key |
| --- | --- | --- | --- |
| Fixed interval (17bbe9b) | 7.3, 9.2, 8.0 | 15.4, 18.5, 16.2 | 14.8, 20.6, 18.3 |
| Budget | 0.9, 1.6, 1.3 | 1.7, 5.6, 4.2 | 15.9, 22.6, 22.3 |

## A silent region

`TestSilentRegionFailsOverWithin160Milliseconds`, on virtual time: 64 local nodes, 120,000 keys/s, 60 ms to the other region, five runs each.

| | Slowest page, ms |
| --- | --- |
| Both changes | 117-127 |
| Without the region-wide detector | 137-159 |
| Without the immediate flush of resent reads | 117-127 |

The flush shows no gain there. It was kept because it saves up to one round, which is 6 ms in that test and 24 ms at 400 nodes; that size was not measured.
Virtual time omits the small TCP window of an idle link, which costs further round trips on a real network. Nothing here addresses that.

## CPU per key: a miss

The targets were 0.8 µs for the Go client and 0.35 for the callback API. The guess was that removing the writer goroutines and the per-key frames would reach them. It did not:
the first version took 1.8, 2.8 and 3.0 µs at 500,000 keys/s, beside 1.5, 2.3 and 2.2 for 17bbe9b. System calls are a fifth of the profile, and the rest is flat. An operation
is about 300 bytes, against 40 before, and is touched three times at 13 ms apart, so cache misses are the likely cause; they were not counted.

| Shared machine, three alternating runs | µs per key |
| --- | --- |
| 17bbe9b | 1.85, 1.90, 1.92 |
| Values copied to a pooled buffer in the turn, and again by the caller | 2.42, 2.52, 2.56 |
| One copy into a shared slab, CRC-32C in place of xxh3, whose frame grew each caller's stack, and no `select` without a context (kept) | 2.10, 2.12, 2.79 |
| The same, with callers' turns on one goroutine (dropped: a further wake-up for a gain within the noise) | 2.00, 2.06, 2.07 |

[Client CPU](client-cpu.md) and [a silent region](silent-region.md) continue from here.

## A client that is short of CPU

Shared machine, share of pages in time. The rates differ by row, and 17bbe9b had 0.4% at 2M keys/s and 5-10% at 1M.

| Rule | Keys/s | In time | Why |
| --- | --- | --- | --- |
| Refuse while a probe goroutine has waited 20 ms | 2M | 0% | Starting a call is cheap, so those 20 ms admit far more than 20 ms of work. |
| An adaptive limit on concurrent calls, after four late probes | 2M | 8%, 21% | Calls waited for the router while the scheduler's queue was empty. |
| The probe also waits for a turn | 1M | 0.02% | 11,000 calls, at 8 kB each, were admitted before the fourth probe ended. |
| The limit counts keys and starts after 125 ms, and one late probe caps them at 100,000 (kept) | 1M | 59%, 62% | |

A burst of 50,000 reads is below the cap, and delays too few probes to start the limit.

## Gateways

These were decided by reasoning, and the alternatives were not built.

- A small client keeps two gateways. With one, the death of a gateway would send its clients' TLS handshakes to the others, just as their load rises.
- It does not ping with each page, because a pong leaves at once and would double the gateway's messages.
- With no local gateway it tries another region's before the nodes. Thousands of clients times hundreds of nodes is the load that gateways exist to prevent.
- A gateway does not use nodes of protocol version 1. `STRICT` could stand in for a floor, but an answer without evidence cannot raise the next one.
