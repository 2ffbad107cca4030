# SET ran the statement triggers of both INSERT and UPDATE

- **Found by** an independent model tester of the earlier fixes.
- **Symptom.** An audit trigger recorded both operations for each `SET`. With a `DO ALSO` rule, every `SET` failed.
- **Cause.** One statement held both in its `WITH`, and PostgreSQL runs statement triggers whatever the row count.
- **Fix.** For a table with such a trigger or a rule, the writer locks the row, reads the result, and sends a plain `UPDATE` or `INSERT`. The combined statement checks in its transaction that the table has neither.
- **Rejected.** A `DO` block takes no parameters, and a temporary function needs a further privilege.
- **Regression.** A `SET` that lost a race with an insert got `ERR` if that row was deleted before a second probe. The violated index now decides, and the probe only where an index can equate keys. A trigger that changes the key to an existing one thus causes `RETRYAFTER`.
- **Test.** TestLostInsertRaceIsRefusedAfterTheRowIsGone, TestSetRunsOnlyTheActionsOfItsOperation, TestSetChecksForANewStatementTrigger, TestSeparateInsertAfterAConcurrentOneIsRolledBack.
- **Cost.** Two round trips for each `SET` of those tables, and two catalog lookups for other tables. In one run on shared cores, 5,000 pipelined `SET`s of such a table took 4.4 s instead of 0.9 s.
