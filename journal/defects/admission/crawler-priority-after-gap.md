# Crawlers had normal priority after a gap

- **Found by** an independent model tester of clients' histories.
- **Symptom.** Connections that read only absent keys got 85% of the budget.
- **Cause.** A read counted as found if its version was above 0, as that of every absent key is after a gap.
- **Fix.** At a cache node and at a gateway, it counts as found if it has a value.
- **Test.** `TestAbsentKeysWithVersionsLowerSessionPriority` in `internal/cache` and `internal/gateway`.
- **Cost.** Misses of deleted keys also lower the priority.
