# A cancelled relayed write overwrote the next one

**Found by** an independent model tester of the [fix for pipelines](../protocols/pipelined-write-overtaken.md). While a gateway was cut off from the origin, a Go client cancelled a `Set` and then set another key of the same PostgreSQL row. The second write was acknowledged, and up to 31 of 300 rows kept the first value. The tester also found that a RESP connection, whose writes were relayed one at a time, had fewer than 30 of 750 acknowledged at 50 a second.

**Cause.** The relay sent each write to its key's owner, and two nodes have no common order.

**Fix.** A client connection's writes in flight all use one connection to one node, for every protocol. The first write goes alone by any route, and its acknowledgement selects the connection. The router refuses the later ones rather than rerouting them. After a refusal, the relay selects again once nothing is in flight. A node now treats a gateway's writes as one session, so it refuses those that an unknown one could overtake after a reconnect to the origin.

**Rejected, not built.** Holding writes in the Go client behind a cancelled one would leave RESP slow. Comparing the acknowledged versions would make many independent writes `UNKNOWN`.

**Tests.** `TestRelayedWriteOfAGoClientWaitsForAnAbandonedOne` was an expected failure. `TestRelayedWritesInFlightShareOneConnection`, `TestRelayedWriteHasASession` and `TestWriteWithAConnectionTakesNoOtherRoute` are new. Two tests that need two writes in flight now acknowledge a first one in their set-up. The reproductions now lose 0 of 300 rows, and acknowledge 750 of 750 writes.

**Cost,** only while a gateway relays. A burst on an idle connection takes two round trips, and a write with an earlier deadline than the first is refused meanwhile. One node carries all of a connection's writes to a shard. A write that is unknown at a node makes it refuse that gateway's writes until that write's deadline.
