# `drain` stalled beside a dead node, and succeeded for a crashed one

- **Found by** independent model testers of the log and of the operator's tools.
- **Symptom.** With one of six nodes dead, a draining node kept 9 of its 43 partitions until the failure grace ended. For a node that was killed while draining, the command reported a handover.
- **Cause.** The dead node got a full quota although it could receive nothing. The command took "unreachable and owns nothing" for success.
- **Fix.** A dead node's quota is at most what it has, and the others share the rest. The command reads the leader's map, and fails if the node stopped answering while it owned partitions and did not return.
- **Tests.** `TestNodeLeavesBesideADeadNode`, `TestDrainFailsIfTheNodeStopsBeforeItsHandover`.
- **Cost.** If the dead node returns, some partitions move a second time. `drain` needs the log's leader to report progress.
