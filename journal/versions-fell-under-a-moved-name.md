# Versions fell under a name that had moved

- **Found by** an independent model tester who reproduced the documented limits.
- **Symptom.** A node was cut off, and its name started elsewhere. The successor returned version 3, and the former holder then returned version 2, marked stale:
  after `max_stale` was lowered, after `create-log`, and after `release-name`.
- **Cause.** The controller waited for its own `max_stale`, not for the one under which the lease was granted. A new log knew no leases. `release-name` took the operator's word.
- **Fix.** No lease is cut short any more, because [nobody has to wait for it](region-refused-catalog-at-new-addresses.md).
  - The map holds the longest lease that the log has granted. It never falls, and it bounds each node's lease, so hosts need not agree on `max_stale`.
  - A bit in the ID marks a log from `create-log`. Its map lists unknown former holders for 24 hours, which bounds every lease. Running nodes report the old map's addresses and lease.
  - A successor revokes the lease of each former holder that it can reach, which then answers nothing.
  - `release-name` changes nothing. It remains so that runbooks keep working.
- **Rejected.** A further field in the map: released nodes and replicas reject it, so the bound travels as a former holder without a name.
  Refusing `release-name` only while the holder is reachable: that leaves the wrong answer for one that is not.
- **Tests.** `TestLeaseOutlastsALeaderWithALowerMaxStale`, `TestLongLeaseEndsWithTheBoundInTheMap`, `TestReplacementLogWaitsOutTheEarlierLeases`,
  `TestSuccessorRevokesTheLeaseOfAReachableHolder`, `TestNodeOfAReplacementLogReportsEarlierLeasesAndQualifiesItsName`, `TestCreateLogReplacesALostLog`.
- **Cost.** A message and a heartbeat field in version 3, and one random bit of a log's ID. A higher `max_stale` takes full effect only once the log's leader has it.
- **First attempt.** The new log waited for its configured `max_stale`, or for one that a running node remembered. An independent model tester of the fix lowered the setting,
  restarted every reachable node, and saw versions fall. The fixed bound needs no memory. It ends marked-stale replies after 24 hours without the log, whatever `max_stale` is.
