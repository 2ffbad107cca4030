# A rolling restart failed reads of go-redis

**Found by** `TestRollingRestartFailsNoReadOfClusterClients`, which failed with `connection refused` once on an idle machine and once under load.

**Wrong guess.** The first failure was put down to a refresh that came later than the drain delay. That does not explain an idle machine. The logs of neither run were kept, so the causes below come from reading, and each was then shown by a test.

**Causes.**

1. A restarted node's first heartbeat had the controller list it as alive, and the other nodes then gave it its slots. It opened its client port only after its first handshake with every peer, up to 3 s later. A client that refreshed in between dialed a closed port.
2. go-redis checks `ClusterStateReloadInterval` only in a command, and runs that command on the old map. A client that was idle at the end of the drain delay sent its next read to the stopped node.
3. A gateway announced its first weight just before it opened its port.

**Fix.** A node opens its port before its first heartbeat, and a gateway before its first weight. A node holds early requests until it has started, as it already did for HTTP. The go-redis example refreshes on a timer.

**Rejected.** Withholding the heartbeat until the node can serve: it would hold a name lease of which the controller knows nothing. An empty `RESPAddr` in the map until then: Go clients of earlier releases route by that address, and each start would need one more map.

**Tests.** Each failed without its fix. `TestSlotMapNamesRestartedNodeOnlyWithItsPortOpen` pauses a peer, and got `connection refused`. The others are `TestIdleGoRedisRefreshesItsSlotMap`, `TestClientPortOpensBeforeTheFirstWeight` and `TestClientPortOpensBeforeTheNodeIsListed`. The last replaces a test that required the late opening.

**Cost.** A client that returns at the first answered `PING` waits for the node's links, for at most 1 s. The closed port had [no measured gain](../../decisions/overload-control.md#what-remains). A node with a hung peer is ready after 1 s instead of 3 s.
