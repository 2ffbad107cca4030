# A former lock of a catalog row refused a family

**Found by** an independent model tester of the earlier fixes, and then by its own test on a loaded machine.

**Symptom.** After `SELECT ... FROM pg_class FOR UPDATE`, writes at `serializable` were refused until the row changed. The same on `pg_enum` discarded and blocked the family.

**Cause.** A transaction in a visible row's `xmax` was taken for an update that the snapshot missed.

**First attempt.** It ignored a transaction that was older than the snapshot's `xmin`. Any older open transaction then prolonged the refusal. The test failed under load,
and was changed to take the lock while the origin was stopped. It has its original form again.

**Fix.**

- A committed transaction that the snapshot shows only locked the row. `pg_visible_in_snapshot` is wrong for subtransactions, so the check asks whether any transaction of the
  snapshot's list that could be the parent has committed since. An open one no longer counts.
- An open lock cannot be told from DDL that waits for a standby, and a gap's recovery waits for every older writer of the database. So that state now suspends the family
  without a gap: it has no proofs, reads or writes, and its decoded changes are plain invalidations. DDL that becomes visible is a gap, as before. A lock or a rollback is none.

**The same mistake elsewhere.** The `xmax` of a row that is both locked and updated is a multixact, which was read as a transaction ID. That hid the DDL: in a test, a write's check passed
after row security had been enabled. Both checks now read the multixact's members too. A connection's first observation also did not look for DDL on types; the applier now repeats it.

**Tests.** `TestFormerLockOfACatalogRowIsNoAlteration` and `catalog_lock_test.go`. All five cases of `TestOlderTransactionDoesNotProlongALockOfACatalogRow` failed before.

**Cost.** A family is still refused while the locking transaction itself is open, and each key that changes meanwhile costs a query. `BenchmarkObservation` showed no difference above its noise.
