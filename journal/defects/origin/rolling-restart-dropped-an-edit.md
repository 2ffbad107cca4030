# A rolling restart dropped an edit of the mappings

- **Found by:** an independent model tester, on real processes, in [the fix for takeovers](takeover-undid-a-reload.md). No release had it.
- **Symptom:** both replicas restarted with an edited file, the active one first. `STRICT` still returned the former column as fresh, and `SET` wrote to it.
- **Cause:** the standby had read the previous edit after that was in force, so it counted as pending. Its takeover drew a new revision for the same values, which superseded the edit that the other replica had just read.
- **Fix:** a takeover draws no revision for the values that are in force. A reload still does, since it must supersede pending edits.
- **Test:** `TestTakeoverWithTheMappingsInForceKeepsAnotherReplicasEdit`, with a mutant.
- **Cost:** none.
- **Still open:** two different pending edits have no order, so the first takeover wins (`TestRollingRestartAppliesTheLaterOfTwoEdits`). Keeping the revision at a takeover would instead let the earlier edit replace the later one.
  A standby also dates an edit by its own store, which may lag. Both are known issues, as is `failover`, which is not replicated.
