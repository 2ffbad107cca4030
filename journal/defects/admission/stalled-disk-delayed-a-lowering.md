# An origin with a stalled disk kept reading at the higher budget

- **Found by** a model tester, on real processes.
- **Symptom.** 15 s after `budget 100`, the stalled shard made 500 reads a second instead of 50.
- **Cause.** Every change was applied after its save, and a report waited for a save in progress.
- **Fix.** The shares follow a lowering at once, and [the save follows](../../decisions/budget-history.md). The holders are told at once too, so they return it after a crash.
- **Test.** `TestOriginWithAStalledDiskAppliesAReportedLowering`.
- **Cost.** None found. The command still fails until the change is saved.
