# A lowering was confirmed before PostgreSQL had it

- **Found by:** an independent model reviewer, as an untried rule against [a restore's higher budget](../../decisions/budget-exchange.md#the-last-two-rules).
- **Symptom:** while the server rejected logins, `lodestar budget 100` was confirmed, and the slot's record kept 10,000. A restore of the origin's and the log's disks would have brought that back.
- **Cause:** the record was written in the background, on a new connection. An overloaded server, which is the usual reason for a lowering, rejects those.
- **Fix:** the session writes it on a connection that it already has, and `is_budget_awaiting_log` stays set until then. The lowering itself waits for nothing.
- **Wrong guess:** that a session implies a claimed slot. A takeover claims it later, and the first version panicked in that interval, once in the repetitions of the takeover tests.
- **A regression, found by the next model tester:** a lock on `pg_largeobject` held the write until its timeout closed the shared connection, which ended the session. That connection now has a `lock_timeout` (`TestLockOnTheSlotsRecordFailsOnlyTheBudgetsWrite`). The command waits for the lock, and nothing else does.
- **Test:** `TestLoweringIsConfirmedOnlyOnceTheDatabaseHasIt`, with a mutant.
- **Cost:** the command can take 50 ms longer. It needed the session before, for the log's record.
