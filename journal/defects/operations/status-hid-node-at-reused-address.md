# `status` and `warm` took any process at a dead node's address for that node

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With a gateway or another shard's node at a dead node's address, `status` said that all processes were ready, and `warm --timeout` never ended.
- **Cause.** `Collect` kept one member per HTTP address. `warm` sent two shards' scans to one node, which restarted them in turn.
- **Fix.** `FetchProcess` and `Collect` compare the reply's role, shard and name with the member's, and list a displaced member as unreachable.
  `warm`, `explain`, `drain --cancel`, `budget` and `reload` make that check before each request.
  `warm` counted any change as progress, also a restart; now a pass that is lost counts only where it came further than all earlier ones.
- **Tests.** `TestProcessAtDeadNodeAddressIsNotTakenForIt`, `TestWarmTimesOutWhileScanKeepsRestarting`.
- **Cost.** One more status request per process in each round of `warm`.
