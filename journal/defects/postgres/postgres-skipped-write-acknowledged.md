# A write that a trigger undid was acknowledged

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** A soft-deleted key stayed, and `DEL` returned 1. After the first fix, it still did if a deferred trigger restored a TOAST value or one over 1 MiB.
- **Cause.** Any decoded change of the key counted as the write. A deferred trigger runs after the write's check, and a large value is decoded as an invalidation, which does not say whether there is a value.
- **Fix.** A `SET` needs an affected row. A `DEL` needs absence in its own transaction, and in the stream either absence or no decoded value at all.
- **Rejected.** Distrusting every invalidation would make each `DEL` of a column with an added default unknown on a partitioned table.
- **Test.** TestSkippedWriteIsNeitherRepeatedNorAcknowledged, TestDeleteThatADeferredTriggerUndoesIsNotAcknowledged, TestDeleteOfAnAddedDefaultIsAcknowledged.
- **Cost.** One index lookup for each `DEL`.
