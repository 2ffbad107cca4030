# A database's transaction_timeout ended every stream

**Found by** an independent model tester of the PostgreSQL origin.

**Symptom.** A replay that outlasted the timeout failed at the same transaction on each attempt.

**Cause.** The origin reset two of the server's timeouts, but not this one.

**Fix.** Its connections reset `transaction_timeout`, `lock_timeout` and `idle_in_transaction_session_timeout` too.

**Tests.** `TestTransactionTimeoutOfTheDatabaseEndsNoSession`.

**Cost.** One round trip per connection from PostgreSQL 17, because earlier versions reject the parameter at start-up.
