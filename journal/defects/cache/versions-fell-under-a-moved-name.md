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

## Versions can fall under the configured name

An independent model reviewer judged that the qualified name narrows promise 3. It does. On real processes, a region's only node was cut off from the other regions, a key was written,
and the name started at another address. A client read the successor and then the former holder, twice in each row:

| Build | The successor reaches the holder | Successor | Former holder |
| --- | --- | --- | --- |
| 1b1f8b8 | No | Refused | Version 2, stale |
| This one | Yes | Version 3 | Refused |
| This one | No | Version 3, as `NAME@HOST:RPC_PORT` | **Version 2, stale, as `NAME`** |
| Every lease cut to 9 s | No | Version 3 | Refused |

1b1f8b8 promised that two processes never answer under one name, so it excluded the third row. That takes a read which accepts marked-stale replies; a plain `GET` was refused.

Three promises conflict: versions never fall under a configured name; a cut-off region serves marked-stale replies for `max_stale`; a region that restarts at new addresses serves its keys.
The former holder gets the same messages, none, whether or not it has a successor, so the second makes it answer. The successor gets the same messages whether the holder is dead or cut off,
so the third makes it answer, and bounded staleness makes that the newer version. A RESP or HTTP read carries nothing from one to the other. So one promise has to yield:

| Attempt | Result |
| --- | --- |
| The successor waits out the lease, as in 1b1f8b8 | Rerun: a region at new addresses refused the catalog for all 45 s, while ready. |
| Every lease ends after 9 s | Built, and dropped. No version fell, but marked-stale replies end after 9 s in every outage of the log or the database, also without any move. Seven existing tests of `cache` failed, among them `TestNodeKeepsServingStaleWhileItsDatabaseIsSilent`. |
| The successor is another node until the lease has ended | Kept. No process and no reported name returns a lower version. |

The promise is therefore stated for [one identity that never changes](../../decisions/node-identity.md).

The same runs showed one `CLUSTER MYID` for both processes. The ID now follows the reported name, in every node's slot map: `TestMovedNodeDoesNotShareItsFormerHoldersID`.
The cost is that it changes when the qualified name starts and ends, and that nodes of 1b1f8b8 list the plain one. By the code, `INFO` also has the plain name before a node's first map, while it answers no key.
