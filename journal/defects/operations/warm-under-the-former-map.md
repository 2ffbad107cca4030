# After `create-log`, `warm` succeeded and left two thirds of the rows cold

- **Found by** an independent model tester of the runbook.
- **Symptom.** `status --wait` and `warm` succeeded. The new log's first assignment then moved the partitions without a handover. `drain` reported 0 partitions for a node that served 32.
- **Cause.** A node serves by the former log's map until the new log assigns its region, and reported nothing of that.
- **Fix.** Under a former log's map, a node's status is `warming` with that reason, and it takes no part in a scan. `drain` is refused while its region has no assignment.
- **Rejected.** Failing `/readyz` would take a node that answers correctly out of its load balancer, for up to 10 s.
- **Tests.** `TestNodeIsNotWarmUntilANewLogHasAssignedItsRegion` and `TestDrainIsRefusedBeforeTheRegionsFirstAssignment` failed without it.
- **Cost.** After `create-log`, `status --wait` takes 2 to 10 s longer.
