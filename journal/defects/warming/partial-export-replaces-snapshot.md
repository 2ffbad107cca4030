# A partial export replaced a full snapshot

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `install-export` accepted 22 of 1,024 partitions from a crashed export, and deleted the snapshot.
- **Cause.** Nothing distinguished the remains from an export with `--only`.
- **Fix.** An export has a marker file until it ends, and such a directory is refused. So is an export that lacks a partition of the node's snapshot, as after an interrupted copy.
- **Tests.** `TestRemainsOfACrashedExportAreNotInstalled`, `TestPartialExportDoesNotReplaceAFullSnapshot`.
- **Cost and limits.** To install fewer partitions on purpose, remove the snapshot first.

**Found later,** by an independent model tester of the operator's tools: an export whose files were truncated, as by a full disk, was installed. `install-export` now reads each file through its trailer,
which costs one read of the export. `TestExportWithATruncatedFileIsRefused` failed before.
