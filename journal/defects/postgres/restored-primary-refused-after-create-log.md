# After `create-log`, a restored primary was refused as a former one

- **Found by** two independent model testers, one with a base backup and one with a disk snapshot.
- **Symptom.** The origin had followed a restore. After that server's restart and `create-log`, it refused every read with `its history is superseded`.
- **Cause.** The restored server's slot stays below the position at which the origin left the former primary, until it has written as much WAL. Only the saved position tells the two apart, and `create-log` deleted it.
- **Fix.** `create-log` keeps that position's anchor in the lineage. If the primary that it found would need a confirmation, the origin streams from the anchor, and follows the server if it repeats that transaction. Every family still has a gap.
- **Rejected.** Trusting whichever primary `create-log` finds would admit a former one that runs alone. Accepting the anchor from any server would admit one that continues an old copy of the origin's directory.
- **Tests.** `TestCreateLogTellsARestoredPrimaryFromTheFormerOne`, `TestOnlyTheSurveyedPrimaryMayRepeatTheFormerAnchor`.
- **Cost.** In that case the origin decodes the WAL of its outage instead of skipping it. A restart between `create-log` and the origin's start still needs the confirmation.
