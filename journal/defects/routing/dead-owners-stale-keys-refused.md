# A dead owner's marked-stale keys were refused

- **Found by** an independent model tester who adopted Lodestar over PostgreSQL.
- **Symptom.** With PostgreSQL stopped and one node killed or restarted, its region's gateway refused that node's 113 of 200 keys. The other region served them marked stale.
- **Cause.** With no ready node, the router still preferred a local substitute, which holds none of the keys and gets no marked-stale reply from a peer. A refusal was repeated only at a ready node.
- **Fix.** With no ready node, a read goes to the nearest responsive owner that may hold the key: one that is not warming, and has not refused a request as starting in the last second. That refusal is also repeated there.
- **Rejected.** Repeating every refusal at the remote owner. Resends are limited to a tenth of the reads, and the families without `max_stale` would use them up.
- **Tests.** `TestReadOfADeadOwnersKeyReachesTheUnreadyRemoteOwner` and `TestReadsOfARestartedOwnersKeysReachTheUnreadyRemoteOwner`.
- **Cost.** In such an outage, the refusals of those keys take a round trip to another region too.
