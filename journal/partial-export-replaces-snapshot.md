# A partial export replaced a full snapshot

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `install-export` accepted 22 of 1,024 partitions from a crashed export, and deleted the snapshot.
- **Cause.** Nothing distinguished the remains from an export with `--only`.
- **Fix.** An export has a marker file until it ends, and such a directory is refused. So is an export that lacks a partition of the node's snapshot, as after an interrupted copy.
- **Tests.** `TestRemainsOfACrashedExportAreNotInstalled`, `TestPartialExportDoesNotReplaceAFullSnapshot`.
- **Cost and limits.** To install fewer partitions on purpose, remove the snapshot first.
