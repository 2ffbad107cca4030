# A node whose name had moved waited again at each restart

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** restarted at the same address 25 s after a move, a region's only node refused every key for 12 s.
- **Cause:** the process timed the former holder's short lease from its own first map. The map lists that holder for 9/8 of `max_stale`, and did not say how old the move was.
- **Fix:** the controller times the short lease too, and 14.6 s after the move's commit publishes `ShortLeaseExpiredEpoch`. A node does not wait for a move at or below it. It still qualifies its name and sends revocations.
- **Cost:** one more map per move. A restart within those 14.6 s waits for the rest of them. A node that takes a name which left the map earlier than that no longer waits 12 s,
  so its revocation may reach a cut-off holder after its own first answer. The two answer under different identities.
- **Tests:** `TestMapReportsExpiryOfShortLease`, `TestRestartedNodeWaitsOnlyForUnexpiredShortLease`.
