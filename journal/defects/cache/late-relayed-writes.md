# A relayed write landed after its timeout

**Found by** the model developer of the [first fix](late-writes.md), and then reproduced. A gateway that could not reach the origin relayed a write over a route that was then blocked for 1.6 s. The write was `UNKNOWN`, and overwrote a later acknowledged one in 7 of 8 tries.

**Cause.** The node started the timeout when it read the write. Also, the relay ordered only writes of one key, so a write could be acknowledged while an earlier one of its connection was still in transit.

**Fix.** In version 3 of the native protocol a node sends its clock, and a gateway gives each write its deadline in that clock. The relay completes a connection's writes in order, and reports those behind an unknown one as unknown. A connection uses either the relay or the direct route, never both. The same reproduction then lost no write in 8 tries.

**Trial.** Completing in the order of submission held a result past its deadline in seed 7 of the simulation, so the order is by deadline.

**Rejected, not built.** One relayed write at a time per connection would also order their application across keys, but allows about 6 writes a second over two hops of 80 ms; [a later fix](../protocols/pipelined-write-overtaken.md) accepted that for RESP. Pinning a connection to one node does not survive the router's redirects or the node's reconnect to the origin. Go clients send no deadline in the node's clock, because theirs can be shorter than the allowance for drift.

**Tests.** `TestRelayedWriteCarriesItsDeadlineInTheNodesClock`, `TestDelayedWriteKeepsItsDeadline`, `TestRelayedWriteIsNotAcknowledgedWhileAnEarlierOneCanLand`. The two tests of overtaking between routes now expect a refusal for every key.

**Cost.** A relayed write loses about 5% of its timeout plus up to 50 ms and the one-way delay. A connection's writes are refused for up to a timeout when its route changes. The bound needs upgraded nodes.
