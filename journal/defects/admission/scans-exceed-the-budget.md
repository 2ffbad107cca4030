# Scans and exports exceeded the budget

- **Found by** an independent model tester of the known issues.
- **Symptom.** Against a budget of 40,000, PostgreSQL returned 184,000 rows/s for `up --preload 1`, and 56,000 for an export beside `warm`.
- **Cause.** Exports, and scans with `--rows-per-second`, took no permit. Admission lent none while a miss was queued, so the runbook prescribed such a scan.
- **Fix.** One `scanner.Limiter` sizes the pages of both from borrowed permits, and the rate is only a further limit. Admission lends one permit for each 19 reads while misses are queued. The commands say when the budget limits them. The preload then peaked at 38,265 rows/s.
- **Tests.** `TestExportAndScanAtARateShareTheBudget`, `TestExplicitRateIsALimitWithinTheBudget`, `TestScanUsesTheBudgetThatMissesLeaveOrATwentieth`, `TestExportEndpoint`.
- **Failed or rejected.** A larger share for scans was not built: it would refuse misses that fit in the budget.
- **Cost and limits.** A fast scan needs `lodestar budget` first. An export needs an admission server. A scan takes 5% from saturating misses.
- **Found later,** by an independent model tester of the operator's tools: a page of an export waited for a table's lock with its permits, and ran after `lodestar budget 100` had returned, or after its origin was killed.
  A page now gives up a lock after 25 ms and takes new permits, and a lower budget is in force only once the running queries fit in it. `TestExportHoldsNoPermitsWhileItsTableIsLocked`, `TestLoweredBudgetIsInForceOnlyAfterRunningQueries`.
