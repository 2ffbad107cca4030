# Small writes through several nodes cost origin reads

- **Found by** independent model testers of the cache node and of clients' histories.
- **Symptom.** With two nodes taking writes, up to 16% of the keys that were just written were read from the origin.
- **Cause.** An acknowledgement or a fill that was ahead of the log raised its whole partition's floor, so the earlier records of other keys created no entries.
- **Fix.** The node remembers such versions by key hash until the log passes them, and checks a record against its own key's. Fills still use the whole floor. Past a bound in bytes, and for a transfer's chunks, the floor rises as before.
- **Tests.** `ahead_test.go` in `internal/cache`.
- **Cost.** One map update for each version that arrives before its record.
