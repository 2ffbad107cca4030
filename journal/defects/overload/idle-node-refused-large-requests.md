# An idle small node refused legal requests

**Found by** independent model testers, as two leads. A model developer reproduced both.

## A full pool left no room for 1 MiB

**Cause.** Connections may take 3/4 of the buffer memory. On a node of 60 or 128 MiB, the rest does not hold the largest value beside the reserves.

**Fix.** The limit is extended by what is missing, for as long as the pool is that large. A pool that opens after the requests could already exceed it by more.

**Rejected, not built.** A lower limit on connections would take a third of them from the smallest node.

**Test.** `TestFullPoolLeavesRoomForTheLargestValue` fails without the fix.

**Cost.** With a full pool, the smallest node's requests can take about 1 MiB more of its heap. Nodes from 256 MiB are unchanged.

## A bulk read was refused for its own replies

With nodes of 60 MiB, a gateway refused each `MGET` of 20 values of 1 MB, and the Go client lost 3 to 8 of those keys.

**Cause.** The native protocol refused a miss whose value did not fit beside the connection's unsent replies.

**Fix.** It drops the value and reads it again once those are sent, as RESP does. The read keeps its deadline, and is still refused if other connections hold the memory.

**Tests.** `TestBulkReadIsNotRefusedForItsOwnReplies` fails without the fix. `TestDroppedValueIsRefused` covers the refusals that remain.

**Cost.** A dropped value that the node does not keep is fetched twice.

**Open.** The smallest node has 4 MiB of buffer memory. That holds neither an HTTP batch of 4 MiB, whose values are all kept until it is sent, nor 4,096 pending misses of 250-byte keys from one Go client or gateway. Waiting for that memory would delay the hits behind those misses. `TestSmallestNodeAnswersTheLargestHTTPBatch` and `TestSmallestNodeHoldsTheMissesOfOneCall` are expected failures.

## A flaky test

`TestLargestReplyIsStreamed` failed 8 times before these changes and 9 times after, in two contended runs of 80 repetitions with the race detector. It measured the live heap while the server was still filling the socket, and so counted garbage. Waiting until the server was idle missed transient peaks, as an independent model tester noted. The server's reads now wait during a measurement, and one is taken at every value, with the same limit.
