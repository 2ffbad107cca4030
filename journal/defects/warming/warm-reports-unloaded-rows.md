# Warming reported success for rows that it had not loaded

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A full node kept no scanned row, without a warning. `warm` resumed a finished scan. An interrupted PostgreSQL preload was skipped at the next start.
- **Cause.** Only evictions were counted, not rejected entries. One node with an old state made a scan count as unfinished. The preload depended on the absence of the data directory.
- **Fix.** Rejected entries are counted. A scan is not resumed if any node completed it, or after 10 minutes. A file marks the first start until it completes.
- **Tests.** `TestScanReportsTheRowsThatAFullNodeDrops`, `TestScanThatANodeCompletedIsNotResumed`, `TestOldScanIsNotOfferedForResumption`, `TestInterruptedPreloadIsRepeated`.
- **Cost and limits.** A command that is interrupted after its first node has finished reads every row again.
