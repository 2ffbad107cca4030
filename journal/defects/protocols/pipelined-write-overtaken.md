# A pipelined write behind a read was overtaken by the next write

**Found by** an independent model tester, without any fault. In `GET a`, `SET a`, `SET b`, with a `GET` that was no hit, `b` committed first. Where both keys mapped one PostgreSQL row, both writes returned `OK` and the row kept the earlier value, in 50 of 50 pipelines. With a foreign key from `b` to `a`, the second write failed.

**Cause.** A write waits for the earlier reads of its key, so that they do not see it. The RESP server ordered operations only by key, so the next write started at once.

**Fix.** A connection's waiting writes form one queue, and no write starts while an earlier one is in it. HTTP runs one request at a time, and concurrent calls of the Go client have no order. A gateway that cannot reach the origin ordered [relayed writes](../cache/late-relayed-writes.md) only by key, with the same risk; it now relays a RESP connection's writes one at a time.

**Tests.** `TestOrderedWritesOfDifferentKeysAreRelayedOneAtATime`, `TestWriteDoesNotOvertakeOneThatWaitsForARead` and `TestWaitingWritesStartUpToOneThatAwaitsItsRead` fail without the fix.

**Cost.** A slow read that precedes a write of its key delays all later writes of the connection. If it times out, they are refused. While a gateway relays, a RESP connection gets one write to a shard per round trip: about 4 a second were measured with regions 80 ms apart.

## Faults of the first fix

An independent model tester of the fix found them.

| Fault | Remedy | Test |
| --- | --- | --- |
| A write behind a waiting write of its key waited for the acknowledgement. The queue then never emptied under load. | Only a read blocks a write. | `TestWaitingWritesOfOneKeyStartTogether` |
| A paused shard held a gateway's writes to the others. | One queue for each shard | `TestWriteDoesNotWaitForThoseOfAnotherShard` |
| Queued relayed writes were sent with too little time, ended as unknown, and blocked the connection. | They are refused if the latest round trip would not fit. | `TestQueuedWriteWithoutTimeForItsRoundTripIsRefused` |

Each `SET k`, `GET k`, `SET k` still [took a round trip](reads-between-pipelined-writes.md). [A later fix](../cache/relayed-write-order.md) ordered a Go client's relayed writes, and ended the relay's low rate.
