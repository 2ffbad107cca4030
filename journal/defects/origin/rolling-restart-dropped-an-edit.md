# A rolling restart dropped an edit of the mappings

- **Found by:** an independent model tester, on real processes, in [the fix for takeovers](takeover-undid-a-reload.md). No release had it.
- **Symptom:** both replicas restarted with an edited file, the active one first. `STRICT` still returned the former column as fresh, and `SET` wrote to it.
- **Cause:** the standby had read the previous edit after that was in force, so it counted as pending. Its takeover drew a new revision for the same values, which superseded the edit that the other replica had just read.
- **Fix:** a takeover draws no revision for the values that are in force. A reload still does, since it must supersede pending edits.
- **Test:** `TestTakeoverWithTheMappingsInForceKeepsAnotherReplicasEdit`, with a mutant.
- **Cost:** none.

## Edits had no order

- **Found by:** the same tester.
- **Symptom:** of two pending edits, that of the first takeover won. A standby that restarted with an edit before it had received the previous change dropped it. And a successor with `"fenced"` in its former file waited for no standby.
- **Cause:** a revision was random, so it could only say whether an edit followed the change in force. `failover` was not replicated.
- **Fix:** a revision is the wall-clock time at which a replica first read the edit, raised above every revision that it has, as for the [budget](../../decisions/budget-history.md). The later one wins, and a takeover keeps it. That replaces the special case above.
  `failover` is replicated with the mappings, and `"fenced"` also needs the replica's own file, so each doubt ends in waiting for the standbys.
  `url` is not replicated. It needs no fix, because the stored set keeps awaiting a host that a successor's file lacks.
- **Rejected, not built:** the file's mtime, which a rollback by `mv` or `cp -p` sets to the past.
- **Tests:** `TestRollingRestartAppliesTheLaterOfTwoEdits`, `TestRestartWithAnEditBeforeThePreviousChangeHasArrived`, `TestTakeoverKeepsTheFailoverSettingInForce` and the others in `settings_order_test.go`, with mutants.
- **Cost:** a reload used to supersede every pending edit. It now does so only if the standby's clock is not ahead by more than the time between the two.
- **Left open then:** a standby sends no edit to the active replica, so a reversal that only it has read waits for its takeover (`TestRevertOnAStandbyReachesTheActiveReplica`).

## An old edit that is read late undoes a reload

- **Found by:** another independent model tester, on real processes. The fix above caused it.
- **Symptom:** a replica was down for two reloads, and its file had only the first edit. After its takeover, `STRICT` returned the first edit's column: in 2 of 2 runs with that fix, and in 0 of 2 before it.
- **Cause:** `buildLocal` dates an edit by its first read. The replica sees the same as in `TestRestartWithAnEditBeforeThePreviousChangeHasArrived`, where its edit must win.
- **Wrong guess:** that this was no regression. Before, a replica that had been down kept the settings in force.
- **Not built:**
  - Ignoring an edit whose values the active replica has replaced. A rollback by a rolling restart has such values too, and would be dropped. The stored settings would also need a history.
  - Undoing the fix. It dropped an edit that every file had, whereas this needs files that differ, after a `reload` that reported the unreachable replica.
- **Test:** `TestReplicaThatReadsAnEarlierEditLateKeepsTheLaterOne`. [Agreement of the replicas](clock-order-undid-a-reload.md) has since replaced the order.
