# `release-name` succeeded beside a running holder

- **Found by:** an independent model reviewer of earlier fixes.
- **Symptom:** the command promised answers within 15 s, although the name's holder still ran and its successor stayed unready. It also succeeded for an unknown name or directory.
- **Cause:** since [names need no release](versions-fell-under-a-moved-name.md), it printed a constant, and its test had lost the case of a live node.
- **Fix:** it succeeds only if the name has already left an address, or its holder does not answer. It still changes nothing.
- **Rejected:** always failing. That would stop runbooks of the earlier release which did no harm.
- **Test:** `TestRemoveDeadNodesAndRegion`.
- **Cost:** the command needs a log replica again. The status API's placement has the new field `moved_names`.
