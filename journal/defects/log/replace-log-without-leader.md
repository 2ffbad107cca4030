# `replace-log` waited for a leader that only it could bring back

- **Found by:** an independent model tester of the log.
- **Symptom:** with one host lost and another replica restarted, the command waited until its timeout.
- **Cause:** `checkSurvivors` required ready replicas before the announcement, which they needed to elect a leader.
- **Fix:** without a leader, the other replicas need only be voters.
- **Test:** `TestReplacementWaitsForReadinessOnlyUnderLeader`, which failed without the fix.
- **Failed attempts:** none.
- **Cost:** without a leader the command cannot tell that a surviving disk is old. That would be a second lost disk.
