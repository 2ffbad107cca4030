# One event loop per role, one frame per key

## Problem

The promises are to be checked by a seeded simulation of the production code, and a one-core machine handles
only about 10,000 round trips per second, so every hop must batch.

## Options

| Option | Verdict |
| --- | --- |
| Goroutine per request, with locks, simulated under `testing/synctest` | Not built. Goroutine scheduling is not reproducible from a seed, and every fence rule would need a lock-order argument. |
| One goroutine per role that drains a channel | Not built. Each message costs a goroutine switch, and its bytes must be copied out of the read buffer. |
| A mutex as the loop: the goroutine that has an event runs the turn | Chosen (`rpc.Loop`). Handlers read messages in place. `rpctest` runs the same handlers on virtual time. |

The hit path is the exception: it runs on the connection's goroutine and takes no lock.

## Batching

Batch messages (many keys per frame) would put batch bookkeeping into every protocol: partial answers, per-key
deadlines and per-key retries. The cost that matters is the socket write, not the frame. So a frame holds one
key, a turn handles all frames of one socket read, and the output of a turn leaves in one write. Output that
accumulates during a write leaves in the next, so batches grow with load.

## Detecting a paused peer

A paused process keeps its sockets open, and a reply may legitimately take as long as an origin read, so request
timeouts cannot separate the two within the 250 ms target. Periodic pings to 190 peers would use up a small
machine's message budget. `rpc.Link` sends a ping in the same write as a request, and calls the link stalled when
the ping is 50 ms later than the round trip. An idle link is pinged every 4 s.
