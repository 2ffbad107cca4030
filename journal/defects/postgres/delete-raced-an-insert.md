# DEL returned 0 for a row that it deleted

**Found by** independent model testers of the clients and of histories, separately.

**Symptom.** In 59 of 1,000 races with a SQL `INSERT`, `DEL` returned 0 and the committed row was gone. About 590 others were `UNKNOWN`, and blamed a trigger.

**Cause.** Under read committed, the test for existence, the `DELETE` and the check after it each had their own snapshot. Unlike a `SET`, the first took no row lock.
So a `DEL` also returned 1 for a value that SQL had just set to NULL.

**Fix.** The first statement locks the row. If there is none, it says so in a setting of the transaction, and the `DELETE` affects no row. If the key has a value again by that commit,
the reply is `RETRYAFTER`. It stays `UNKNOWN` on a table with a rule or a statement trigger, whose effects have committed.

**Rejected, not built.** The `DELETE`'s row count includes rows without a value, and `RETURNING` fails with some rules.

**Elsewhere.** No reply shows whether the key of a `SET` existed. The simulated origin decides both in one commit.

**Tests.** `TestDeleteThatRacesAnInsertReportsItsEffect` and `TestDeleteThatWaitsForItsRowReportsItsEffect` failed without the fix. `TestDeleteThatRanAStatementTriggerIsNotRefused` covers the exception.
`TestDeleteUnderSwappedSchemasIsNoTombstone` now expects a refusal instead of `UNKNOWN`.

**Cost.** A row lock for each `DEL`. That needs the `UPDATE` privilege, which `writes = "all"` already asks for.
