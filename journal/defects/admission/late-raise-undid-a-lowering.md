# A raise that had timed out replaced a later lowering

- **Found by** a model tester, on real processes with stalled syncs.
- **Symptom.** After `budget 2000` twice and `budget 100`, a shard kept a part of 1,000, and the fleet made 750 reads in a second.
- **Cause.** Requests that waited for a save retried on their own timers, and drew their revisions only when they applied.
- **Fix.** A request enters [the history](../../decisions/budget-history.md) on arrival, at the revision that its command names. One save at a time stores the latest state.
- **Tests.** `TestRaiseThatWaitsForTheDiskNeverUndoesALaterLowering`, `TestDelayedRequestDoesNotReplaceALaterChange`, `TestBudgetRequestFollowsTheClockAndTheOriginsRevision`.
- **Cost.** One more status request for each origin. A request without a revision is still ordered by its arrival.
