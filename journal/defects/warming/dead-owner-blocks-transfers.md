# Refilled nodes never donated while a third owner was down

- **Found by** an independent model tester of the cache node.
- **Symptom.** After a cold start with one region down, restarting the live nodes empty one at a time lost all 20,000 entries. A successor also took such a partition over empty.
- **Cause.** A node waits for the copy of an owner that is down, so it stays cold, and a cold donor sent nothing.
- **Fix.** While no responsive owner may be warm, a recipient copies each cold one once, with a new flag in its request. A successor takes over only after that copy.
- **Failed attempts.** Not built: a time limit on the wait. A node would then count as warm, and the fleet would never copy the snapshot of an owner that starts late.
- **Tests.** `cold_copy_test.go` in `internal/cache`.
- **Cost.** A cold start takes one more round trip per other region before a partition counts as warm. A donor of the earlier release is not copied while it is cold. `warm_fraction` stays 0 until the dead owner returns or is removed.
