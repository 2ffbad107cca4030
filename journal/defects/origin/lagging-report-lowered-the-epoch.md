# A lagging log replica could lower a run's epoch

- **Found by** a model tester, by reading.
- **Symptom.** In a test, an origin of epoch 3 fell to epoch 1, and then exited as superseded by epoch 2.
- **Cause.** `observeHolder` took any report that named the run. A run claims twice if it sees another origin's claim before the success of its own.
- **Fix.** A report counts only above the last holder that the run has claimed from.
- **Test.** `TestLaggingReportOfAnEarlierClaimLeavesTheEpoch`.
- **Cost.** None.
