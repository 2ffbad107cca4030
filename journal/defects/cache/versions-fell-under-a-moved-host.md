# Versions fell under a DNS name that had moved

- **Found by** a model tester, on real processes in network namespaces. The guarantees had excluded the case by an assumption.
- **Symptom.** A node with a DNS name as `--host` was cut off, and its successor started on another machine with the same flags. Both reported one identity.
  After the successor had returned version 4 of a price, the former process returned version 2 as fresh for 1.8 s. It returned a replaced catalog value as marked-stale for the rest of the 20 s measured.
- **Cause.** The identity came from the flags alone. A bound port excludes another process only on its own machine. Gateways had the same identity.
- **Fix.** The identity ends with the ID of a [lock on the address](../../decisions/node-identity.md#a-host-that-moves), which the log's witnesses use too. The assumption is deleted.
- **Elsewhere.** A sidecar's address is local to its machine, so no client reaches two sidecars with one identity.
- **Tests.** `TestVersionsNeverFallUnderTheHostOfARunningFormerProcess`, `TestInstanceIDIsEqualOnlyAfterTheFormerProcessHasEnded`, `TestResultNamesTheInstanceFromVersion5`,
  and on real processes `TestRestartWithAnEmptyDiskKeepsTheIdentity` and the forced deletion in the chart's `TestDefaultValues`.
- **Cost.** No wait. 17 more bytes in each HTTP reply. A reboot or a new pod changes the identity, and so the label of `lodestar_node_info`.
  A Go client of 5d96ac2b refuses any other name than that of its map, so its `Result.Node` lacks the instance until it is upgraded.
