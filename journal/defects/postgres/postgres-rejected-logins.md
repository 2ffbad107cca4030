# Rejected logins stopped a healthy session

**Found by** an independent model tester of the documented limits.

**Symptom.** At `max_connections`, or after a password change, every cached key was refused and the origin closed its working connections.

**Cause.** Only a login could show that the address still led to the session's server.

**Fix.** After SQLSTATE 53300 or 28P01, the origin starts `pg_sleep` on an open connection and sends its cancel request to the address. That needs no login, and only the
server that issued the secret key interrupts the statement. A query checks that the database was not made read-only for new sessions.

**Tests.** `TestRejectedLoginsKeepTheSessionUntilTheEndpointMoves`, `TestReadOnlyDatabaseFencesTheOnlyHost`.

**Rejected, not built.** Trusting the rejection itself: a new primary at the same address can be full too.

**Cost.** One more connection. While logins are rejected, the server logs a cancelled statement for each check.

**Found later,** by an independent model tester of the operator's tools: two paths still ended the session, which then could not log in again. A write that waited for a synchronous standby was
checked on a new connection, and is now checked on an open one. A cancel request that was 1 s late counted as proof of another server; it now fails only its own check, and failed checks end no session while
logins are rejected. `TestWriteThatWaitsForAStandbyKeepsTheSessionWhileLoginsAreRejected` and `TestFailedChecksKeepTheSessionWhileLoginsAreRejected` failed before.

**Two leads from a model review,** both reproduced by tests that failed before.

- `ALTER ROLE ... NOLOGIN` gives SQLSTATE 28000, as a `pg_hba.conf` rule does, and still refused every read. All of class 28 now leads to the cancel request. Neither was a documented fence. The test is a case of `TestRejectedLoginsKeepTheSessionUntilTheEndpointMoves`.
- After a password change, attaching a partition ended the session: its family needs a new stream, whose login failed. The origin now keeps its stream while logins are rejected, so only that family is refused, until a login succeeds.
  The test is `TestStreamIsNotReplacedWhileLoginsAreRejected`. Opening the new connection first was rejected, not built: it needs a spare WAL sender.
