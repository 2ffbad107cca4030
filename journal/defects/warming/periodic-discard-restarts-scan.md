# A periodic TRUNCATE restarted every scan of all families

- **Found by** an independent model tester of the fixes to discards.
- **Symptom.** With a one-row table truncated every 5 s, `warm` reread 16,000 prices at the budget for as long as it ran.
- **Cause.** A node reset a partition's place in a scan of all families at a discard of any family.
- **Fix.** The node keeps its position and reports the family. The command scans each such family again after the others, and gives one up after three restarts.
- **Tests.** `TestScanOfAllFamiliesContinuesAfterFamilyDiscard` in `internal/cache`; `TestWarmScansEachDiscardedFamilyAgain` in `internal/admin/operate`.
- **Cost.** A family that was discarded before the scan reached it is read twice. A command of the earlier release does not scan it again. If `reload` removes a family during the scan, the command warms the others and exits with 1.
