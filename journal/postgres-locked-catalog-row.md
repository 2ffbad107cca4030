# A former lock of a catalog row refused a family

- **Found by** an independent model tester of the earlier fixes.
- **Symptom.** After `SELECT ... FROM pg_class FOR UPDATE`, writes at `serializable` were refused until the row changed. The same on `pg_enum` blocked the family.
- **Cause.** A committed transaction in a visible row's `xmax` was taken for an update that the snapshot missed.
- **Fix.** One that is older than the snapshot's `xmin` can only have locked the row.
- **Rejected.** `pg_visible_in_snapshot` is wrong for subtransactions.
- **Test.** TestFormerLockOfACatalogRowIsNoAlteration.
- **Cost.** None. While it is recent, such a lock still counts as DDL.
- **A fault of the test.** On a loaded machine the origin saw the lock while it was recent. The test now takes it while the origin is stopped, and also requires no gap.
