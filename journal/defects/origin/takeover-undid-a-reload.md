# A takeover brought back the mappings from before a reload

- **Found by:** an independent model tester, on real processes with two origin replicas in front of PostgreSQL. No release had replicas.
- **Symptom:** a standby was paused during `lodestar reload`, and was ready again afterwards. After its takeover `STRICT` returned the former column's value as fresh, and `SET` wrote to that column.
- **Cause:** the mappings lived only in each process's memory, so a takeover took an older value for a change. `unpromotable_standbys` had the same fault.
- **Fix:** both are replicated with a random revision, which each reload at the active replica replaces. Each replica keeps in `local-config-v1` what it last read from its file, and the revision that was in force when that last changed.
  A takeover applies the file's settings only if that revision is still in force. `reload` returns once the log has the change. `create-log` at first deleted the replicated copy, [which undid a reload](create-log-undid-a-reload.md).
- **Rejected:**
  - Making a standby with other mappings unready: it costs the failover, and a rolling restart could never apply an edit.
  - Reading the file again at the takeover: it applies an edit for which the database is not yet set up, and a lost host's file was never edited.
  - Counting every start as an edit: a host that was down during the reload brings its file back when it boots.
- **Tests:** `TestTakeoverKeepsAReloadThatTheStandbyMissed` and `TestTakeoverAppliesAnEditUnlessAReloadFollowedIt`, with three mutants.
- **Cost:** each replicated commit carries the mappings, about 100 bytes for each family. A single origin stores nothing new.
- **Elsewhere:** the budget [had the same fault](../admission/failover-raised-the-budget.md). Withdrawals and the preferred replica were already replicated. The settings that need a restart remain each process's own, so a replica that has not yet restarted runs with the former ones.
