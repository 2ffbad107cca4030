# A repeated `create-log` emptied a store that was further ahead

- **Found by:** an independent model tester, on real processes with simulated origin replicas. No release had replicas.
- **Symptom:** `create-log --accept-standby` was killed after its first step, and the active replica's volume returned. The next command emptied it, and `STRICT` returned 100 after 200 had been acknowledged.
- **Cause:** a store with a plan was the source without any comparison.
- **Fix:** the plan records the store's epoch and index in the replaced log, and the command refuses if another store is ahead of those.
- **Test:** the case `a later store has returned` of `TestSourceIsTheStoreThatIsFurthestAhead`.
