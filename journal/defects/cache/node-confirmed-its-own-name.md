# A node at a dead node's address confirmed its own name

- **Found by** an independent model tester of the cache node.
- **Symptom.** A replacement started at the address of a dead node that was still in the map. Cut off from the log, it went on serving marked-stale
  values after its name had moved, so versions fell under one name.
- **Cause.** Links and witnesses were known by address. The node dialed the dead member, reached itself, and answered its own `NameQuery`.
  Two members with one address also leaked a link at each map.
- **Fix.** Links are kept by member, and none goes to the node's own address. A witness must be alive in the map as that member.
  The query names the witness and its shard, and no other node confirms it.
- **Tests.** `internal/cache/reused_address_test.go`.
- **Cost.** Two fields in version 3 of `NameQuery`. A witness of an earlier release does not check them.
