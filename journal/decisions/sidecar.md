# The sidecar

## Problem

A stock client stays with a gateway that stalls: 98.6% to 99.0% fresh in `gateway-stalls`. A process beside the application can hedge for it, but must then be a node in the promises,
with no disk, 32 MiB and only a client's credential. It cannot reach the log, from which a gateway takes the head that its floors start at.

## Monotonic reads

These were reasoned, not measured against each other.

| Option | Objection |
| --- | --- |
| The last version of each key, sent as `MINVERSION` | Unbounded. After an eviction or a restart it needs a wait of 2 s, which does not cover marked-stale replies. `MINVERSION` also refuses those, and merges with no other read. |
| One gateway for each key, and a wait before a move | The wait is the stall that the sidecar exists to hide. |
| The gateway's floors, with a new frame that asks for a head | Gateways and nodes would both need it, and thousands of sidecars would poll to notice a replaced log. |
| The same, with a strict read of a probe key | PostgreSQL rejects a key outside its families, and each shard needs its own. |
| The same, with the application's first reads made strict (kept) | They take a round trip to the log. |

A strict read needs no floor, and its `as_of` is at or past a head that followed the start. A refusal for a floor of another log repeats the read in that way. Log IDs have no order, so an answer
replaces the known log only if that is still the one that was known when its request was sent. An acknowledgement names the running log too, but is not taken for a head.

The gateway had to change: it ignored a client's floor, gave copies no evidence, and gave a read that joined a fill the fill's age. An older gateway would therefore cause wrong answers, and native version 4 keeps a sidecar from one.
A node's `written_at` is its partition's, so each refresh of an unchanged key would raise the sidecar's floor past another gateway's copy. A refresh of the same version keeps the earlier value.

A process answers its open connections after it stops accepting, so it holds its port or a lock file until it exits.

**Tests.** `TestSidecarSeeds` catches a missing strict read and missing floors. It caught a copy without its age only by chance, so a unit test has that mutant. Seeds 41 to 900 passed once, with copies after two misses.

## Memory

The first build was resident at 25 MiB idle and 36 MiB under load. The executable was 17 MiB of that, because each fault maps up to 128 KiB. Mappings of 16 KiB bring it to 10 MiB idle and 13 under load.
A heap limit with no excess collected continuously, lost 40% to 60% of the throughput and saved nothing. Smaller queues did: 4 MiB of buffers instead of 6.
Package initialization still maps 40 MiB for a moment. Only a separate executable would avoid that.

## Latency

**The aim of 100 µs is missed.** At 200 requests/s on an idle 32-core AMD EPYC virtual machine, a sidecar adds 168 µs to a `GET` and 198 µs to a page of 24. A miss wakes an idle core twice more.
The roofline is a process that only copies bytes. Medians of three alternating runs on four shared cores, in µs:

| `GET` | Gateway | Through HAProxy in TCP mode | Through a sidecar |
| --- | --- | --- | --- |
| A miss, 5 ms apart | 420, 343, 399 | 514, 515, 484 | 540, 459, 612 |
| Misses back to back | 192, 191, 185 | 245, 283, 261 | 276, 308, 327 |
| Hits back to back | 65, 61, 64 | 124, 145, 141 | 61, 51, 64 |

So the relay alone costs 70 to 115 µs there. Polling would remove the wake-ups, at a core for each application, and was not built. At 5,000 pages/s the router's rounds add 0.5 ms.

## Stalls

In `sidecar-stalls`, r1's reads were 100% fresh in two runs (aa35f424 and f1a631fe), and the whole fleet's 99.95% and 100%. In two more, the host withheld about half of all CPU time; they were 29% and 14% fresh, and broke no promise.
The first runs refused pipelined writes whose connection's gateway had stalled. Those now wait for the writes in flight and take another gateway, and the last run acknowledged all.

`sidecar-restart` misses its target of 99.9%. When every gateway died at once, the router refused its waiting reads between a failed dial and the next tick (99.6% fresh, and 99.2% at a twentieth of the load).
It now starts the next dial at once, which also helps the Go client. At a twentieth of the load no read was then refused, but 0.6% were late, by up to 512 ms in all, probably because it dials the remote gateways one by one before the nodes.
