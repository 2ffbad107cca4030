# An error after a successful COMMIT refused or repeated its writes

**Found by** an independent model tester, by reading where the writer takes an error for a rollback.

**Symptom.** A conditional write was refused but committed. A batch was committed twice, so it could overwrite a change in SQL between the two commits.

**Cause.** PostgreSQL holds a cancel request, such as `pg_cancel_backend`, during a commit. With `log_duration`, or `log_min_duration_statement` and a slow commit, it then logs the statement, and that checks for interrupts.
The client gets the tag `COMMIT` and then an `ERROR`. The writer took every statement error for a rollback. A plain single write commits at its `Sync`, after which nothing is logged, so it was not affected.
The PostgreSQL model cancels backends, but logs no durations.

**Fix.** The tag decides: a statement error that follows `COMMIT` is ignored. A cancelled wait for a standby still warns, and so is still `UNKNOWN`.

**Test.** `TestCancelRequestDuringACommitNeitherRefusesNorRepeatsItsWrites` failed without the fix, with a refusal and with 16 records for 8 writes.
