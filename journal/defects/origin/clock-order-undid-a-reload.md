# The order of edits by wall clock undid a reload

- **Found by:** independent model testers, on real processes with origin replicas.
- **Symptom:** after a takeover, `STRICT` reads and writes used mappings that a reload had replaced, if the successor had read an older edit late, or had a fast clock. A reversal that only a standby had read did not apply.
- **Cause:** a replica dated an edit by its first read of it, and the later date won at a takeover.
- **Fix:** [a takeover applies no file](../../decisions/config-edits.md), which has the alternatives and the cost. An edit applies at a reload, or once every replica has read it.
- **Tests:** `TestReplicaThatReadsAnEarlierEditLateKeepsTheLaterOne` and `TestRevertOnAStandbyReachesTheActiveReplica` were expected failures. `TestEditNeedsEveryReplica` and `TestReportFromBeforeAReloadAppliesNoEdit` are new.
- **Elsewhere:** `create-log` also took a changed file for a later one.
- **A regression, found by the next model tester:** during an upgrade, a standby of e8156078 compared its file's date with the new counter, and took an unchanged file for the later one. The counter now starts above every such date (`TestRevisionExceedsEveryTimeOfThePreviousRelease`). Until its upgrade, that standby still applies an edit that it reads late.
