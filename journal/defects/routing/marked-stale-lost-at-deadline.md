# Marked-stale replies arrived after the router's deadline

- **Found by** an independent model tester of the gateway.
- **Symptom.** With shards and distant regions, a gateway refused half of the keys that its nodes returned marked stale.
- **Cause.** A node sends a marked-stale value at the read's deadline, and the router gave it its own deadline. Any caller's deadline below the node's request timeout had the same race.
- **Fix.** A read that accepts a marked-stale reply is sent with a timeout that is shorter by the round trip and 30 ms, and by at most half.
- **Tests.** `TestMarkedStaleReplyOfAnUnreadyShardArrivesInTime` failed without it. The finder's script passes.
- **Cost.** Such a read waits 30 ms less for a fresh answer.
