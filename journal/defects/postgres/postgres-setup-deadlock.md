# The set-up deadlocked with the application

- **Found by** a model tester who adopted Lodestar for a running shop.
- **Symptom.** Beside 200 checkouts a second, 7 to 10 of 10 set-ups failed with `deadlock detected`, and PostgreSQL aborted up to 24 checkouts.
- **Cause.** All statements ran in one transaction, which kept one table's exclusive lock while it waited for the next.
- **Fix.** Each statement has its own transaction. Their order was already safe after each one, because operators give the same script to `psql`. A wait for a lock blocks the table's queries, so it starts at 50 ms instead of 2 s, and is repeated with twice the timeout.
- **Tests.** `TestSetUpHoldsNoTableLockWhenItRequestsAnother`, `TestSetUpRepeatsAStatementWithLongerLockTimeouts`.
- **Cost.** A failed set-up leaves its earlier statements applied. A repeated one continues.
- **A further deadlock**, which a second model tester found. `CREATE INDEX CONCURRENTLY` holds a lock while it waits for older transactions, so one that then ran `ANALYZE` was aborted.
  A second connection now checks every 100 ms whether a session waits for that lock, and cancels the statement. The set-up then fails, and can leave an invalid index, which a repeated one drops if it is an identity's.
  A `lock_timeout` was rejected unbuilt: any long transaction would fail the build. A `deadlock_timeout` near 100 ms, or a statement that the operator runs, is not covered. Test: `TestIndexBuildYieldsToATransactionThatWaitsForIt`.
