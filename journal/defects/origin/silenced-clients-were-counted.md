# An origin that was cut off from its clients stayed active

- **Found by:** a model developer, as the remainder of [the moved replica's fix](moved-replica-took-over.md).
- **Symptom:** the active replica reached the log, but its clients' packets were dropped. Writes and misses were refused beside a ready standby.
- **Cause:** it counted open connections. The clients' closes were dropped too.
- **Fix:** each client repeats its `ActivationQuery` to every replica once a second, and counts for 2.5 s after the last. The handover follows 3 s later.
- **Rejected, not built:** a TCP user timeout at the origin. It sends nothing on an idle connection, and a proxy would answer for the client.
- **Tests:** `TestOriginThatIsCutOffFromConnectedClientsHandsOver`, which was an expected failure, and `TestOriginWithAnIdleClientStaysActive`, each with a mutant.
- **Cost:** with standbys, one query and one ping a second from each client to each replica. A client of an earlier release counts for as long as its connection is open.
