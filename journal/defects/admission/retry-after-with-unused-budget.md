# A long retry-after blamed an unused budget

- **Found by** an independent model tester of clients' histories.
- **Symptom.** After an origin crash, misses at a tenth of the budget were told to wait up to 12 s.
- **Cause.** Fetches that expired while waiting for a new grant counted as over the budget, divided by almost no active permits. The node then multiplied the delay by its own refusals from the outage.
- **Fix.** Admission reports those as lacking permits, and divides by the held permits. The node counts only its refusals since the budget ran out.
- **Tests.** `TestOriginCrashAtATenthOfTheBudgetGivesShortRetryAfters`, `TestRefusalsOfAnOutageDoNotExtendTheBudgetsRetryAfter`.
- **Failed or rejected.** Changing only the refusals made while no permit was active passed the first test, but real processes still gave 11.6 s.
- **Cost and limits.** None known.
