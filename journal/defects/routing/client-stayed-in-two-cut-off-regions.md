# Go clients stayed in two regions that were cut off together

**Found by** a model tester, who attacked the fix for [one cut-off region](client-stayed-in-a-cut-off-region.md). Two of five regions lost the other three and still reached each other. Up to 30 of 30 clients failed every read 20 to 30 s later, although they reached ready gateways.

**Cause.** The search for a remote gateway took any remote gateway for progress. It asked for another directory only if its own listed none, and it ended at two connections, ready or not. The second rule also kept clients from a ready region that their directory did list, if both random choices fell in an unready one.

**Fix.** The search goes by region. Past two connections, the client still dials one gateway of each listed region to which it has none. With nothing left to dial, it asks `Addrs` and a node of a region that the placement map has and the directory lacks.

**Rejected on paper.** Replacing unready links by untried gateways. In an outage of the log, every client would dial every gateway.

**Tests.** `TestClientLeavesTwoRegionsThatAreCutOffTogether` and `TestClientsTryEachListedRegion` failed without the fix. `TestOutageOfEveryRegionCausesBoundedDials` bounds the cost.

**Cost.** While no gateway is ready, a client connects to at most as many remote gateways as there are regions, instead of two. If the directory also lacks a region, because that is down or has no gateways, the client dials one of its nodes and `Addrs` at intervals of 1 to 10 s.
