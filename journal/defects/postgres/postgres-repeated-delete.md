# A delete of an absent key was always unknown

**Found by** an independent model tester of the earlier fixes.

**Symptom.** In a partitioned table whose value column was added with a default, each repeated `DEL` was `UNKNOWN`.

**Cause.** Since [an earlier fix](postgres-added-default-null.md), that NULL is stored as a plain invalidation. A delete that changed nothing got a version only if the store had a tombstone or no row.

**Fix.** The delete's message carries the snapshot in which it found no value. If that shows every record of the key, the invalidation left the key absent, and the delete gets its tombstone.

**Rejected, not built.** Acknowledging it with another invalidation: a concurrent insert would then be read at the delete's version.

**Tests.** `TestDeleteOfAKeyThatAnInvalidationLeftAbsent` failed before. `TestDeleteIsNoTombstoneOfAnInvalidationThatItsSnapshotMissed` has the race.

**Cost.** A snapshot's text in the WAL for each delete.
