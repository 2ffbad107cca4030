# Replacement nodes ignored their installed export

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After every cache machine was replaced, with an export installed on each, the fleet started with 0 entries.
- **Cause.** A node loaded files only for the partitions of its first map, and removed the others. A new node gets its partitions in later maps.
- **Fix.** Files from before the start stay for one retention of the log, and each is loaded and replayed when its partition is gained.
- **Tests.** `late_restore_test.go` in `internal/cache`. `TestPartitionGainedDuringRestoreDoesNotAdvanceOthers` now waits for the listing of the files, without which its mutant survived.
- **Cost.** A node has one subscription, so a replay stalls the proofs of the partitions that it already serves. It therefore skips a file that needs over 10,000 records if another owner is alive, even a cold one.
