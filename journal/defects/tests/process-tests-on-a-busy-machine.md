# Tests on real processes, and mutants, that depended on the machine's speed

**Method.** Each stage of CI ran on eight cores that other work shared, while the machine's host took up to half of their time. The tests that were added since 5d96ac2b were also read.
The PostgreSQL model has [its own entry](model-did-not-recover.md). Each changed test was reviewed by a model that had not written the change.

| Test | What it depended on | Change |
| --- | --- | --- |
| The mutant `handoverCountsUsedPermits` | Its test's load had to reach the budget in the second of the handover. It survived once. | A unit test of the saved count catches it. |
| `databaseBudget`, its `newSession`, and `takeoverWaitsForAWindow` | The same, found by reading. The last was caught with only 340 reads against 240. | Unit tests of the permits catch them. The tests against the server's log remain. |
| `takeoverEndsEarlierReaders` | The same, found by reading | Its test also checks that a labelled backend has ended. |
| `TestPrometheusMonitorsAFleet` | 15 s without a late scrape, at 80% of the budget. It timed out once. | Alerts' delays are at most 3 s there. `promtool` tests the real ones. |
| `TestRollingRestartFailsNoReadOfClusterClients` | go-redis refreshes its map after 2 s, and a node drains for 3 s. It failed once, on cores that it shared with the mutants; a late refresh is the inferred cause. | None. The stock clients have a stage of their own. The cause was [in the product](../protocols/slot-map-named-a-closed-port.md). |
| `TestSlowGroupPostponesWritesBeforeItsFirstDeadline` | 1.2 s of slack, found by reading | The trigger's sleep and the deadline are four times as long. |
| `TestWriteThatATriggerMakesLargeIsAcknowledged` | Decoding 20 MB within 2 s, found by reading | A lower threshold makes a small transaction large, which the test now checks. |
| `TestPartlyAppliedTransaction`, under the race detector | A wait of 40 s against a timeout of 120 s | The connector tests' timeout is 6 minutes there. |
| The Kubernetes tests | 99.999% of reads within 250 ms, on the cores of all pods and the control plane. Stolen CPU time excused any number of late reads. | See below. |

## Latency in the Kubernetes tests

**This check is weaker in CI.** A planned operation must still leave 99.999% of reads answered fresh, without an excuse, but only `-speed-target` judges their latency.
A cap on the excused reads would have failed on a stolen core, and the excuse missed every other delay of the machine.

## Lost coverage

`TestWritesThatNeedTheirOwnTransactionsAreAllAnswered` had dropped its condition to finish in time. `TestConditionalWritesBeyondOneGroupAreAllAnswered` restores that case, and sends only refused writes again.

## Rejected and mistaken

- **Running a surviving mutant again.** That would accept a test which misses its rule in most runs.
- **`findmnt --options noexec`** matches every mount without the option `exec`, because it takes `no` for a negation. The first runs of the stages thus stayed on the disk. `+noexec` is literal.
