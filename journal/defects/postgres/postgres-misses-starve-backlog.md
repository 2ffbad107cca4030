# Misses of a lagging family starved the applier

**Found by** an independent model tester of the PostgreSQL origin.

**Symptom.** Misses near the budget during a bulk update made nodes refuse other families.

**Cause.** A marker looked up all of its keys in the backlog before any head could use it.

**Fix.** A marker spends at most 10 ms on lookups. The other keys move to the next marker, and are refused after 2 s.

**Tests.** `TestMarkerDefersKeysThatWouldDelayIt`. It fails without the limit, and if a deferred key does not wait for another marker; each has a mutant.

**Cost.** Under such load, more of the lagging family's own misses are refused.

**What remains.** Changes that outrun PostgreSQL's one WAL sender delay every marker. `TestBulkUpdateAboveTheStreamRateDelaysNoOtherFamily` is an expected failure.
