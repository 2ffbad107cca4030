# `release-name` succeeded beside a running holder

- **Found by:** an independent model reviewer of earlier fixes.
- **Symptom:** the command promised answers within 15 s, although the name's holder still ran and its successor stayed unready. It also succeeded for an unknown name or directory.
- **Cause:** since [names need no release](../cache/versions-fell-under-a-moved-name.md), it printed a constant, and its test had lost the case of a live node.
- **Fix:** it succeeds only if the name has already left an address, or its holder does not answer. It still changes nothing.
- **Rejected:** always failing. That would stop runbooks of the earlier release which did no harm.
- **Test:** `TestRemoveDeadNodesAndRegion`.
- **Cost:** the command needs a log replica again.

## After the name had moved

- **Symptom:** the first fix trusted the map. Once the name had left an address, the command succeeded although the process there still ran.
- **Fix:** the command connects to each former holder's RPC address, and has every cache node of the shard do so. Any accepted connection fails it, so a paused process counts. The current holder of a name that has not moved is probed alike. An address that another live node has taken is skipped.
- **A name that had moved before,** found by an independent model tester: its earlier holder was dead, its current one ran, and a third process waited. The map looks like that of a completed move, so the log's leader now reports the names that a process waits for.
- **Tests:** `TestReleaseNameRefusesAReachableFormerHolder` and `TestReleaseNameRefusesASecondMoveFromALiveHolder`, on real processes, and `TestReleaseNameAsksEveryNode`. The second fails when the command ignores `contested_names`.
- **Cost:** the endpoint `/v1/holder-probes`, and `holders` and `contested_names` in the status. The command waits, and then fails, while a live node gives no result.
- **Limits:** the map forgets an address once its lease has ended. A holder that nobody reaches cannot be told from a dead one, which is why the command still changes nothing.
