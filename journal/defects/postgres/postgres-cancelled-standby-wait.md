# The origin cancelled its write's wait for a standby

**Found by** an independent model tester of the core.

**Symptom.** With the synchronous standby down, a `SET` was `UNKNOWN` and held back. After the origin's SIGTERM, or any other end of its session, reads returned the write, and a failover then lost it.

**Cause.** pgconn sends a cancel request whenever it abandons a connection. That ends the wait, and makes the commit visible.

**Fix.** The write connection's dial function refuses once the connection is established, so it sends none. The next session already waits for that backend.

**Test.** Both cases of `TestEndOfASessionCancelsNoWaitForAStandby` failed before.

**Cost.** None. [A later fix](postgres-commit-lock.md) covers an earlier writer that is not yet waiting.
