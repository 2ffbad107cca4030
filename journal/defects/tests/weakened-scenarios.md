# Scenarios and simulated checks had been loosened

- **Found by:** a model review of the repository's history.
- **Symptom and cause:** after a failure, a test got a later start, a lower load or an exemption.

| Test | Loosened form | Present form |
| --- | --- | --- |
| Each seed's overload check | 60% load; one key on nodes with few fills or large values; waited for a new log's map | 80%; every hot key, [within the nodes' limits](#tests-that-were-wrong); no wait |
| Each seed's recovery | Origin replies of at most 1 s | Replies of up to 4 s continue |
| The executable's resident pages | Plain HTTP only | Also TLS and RESP |
| `all-wipe-warm` | Writes counted from 1 s after the scan's start | From readiness |
| `region-new-addresses`, `region-new-names` | Earlier figures 10 to 15 s after the pause | Also 3 to 5 s after it |
| `churn` | Read 100,000 keys back | All of them, under a raised budget, with another minute per 2 million writes |
| `log-pause`, `gateway-overload` | A shared core instead of a CPU quota | Both; the quota is in `log-pause-quota` and `gateway-overload-quota`, at the small size too |
| A wiped region on simulated cores | Scaled transfer rates | Also unscaled, as an expected failure: on 1 or 2 of 8 seeds, a donor's region was as little as 71% fresh for a second |
| Recovery at the small size | Per region; 80% in every chaos run; one local read in `slow-origin` | Also per node; 99.9% unless the seed's misses cannot all be served; 60% |
| `origin_use` | A share of the budget that the origin reported at the window's start | A share of what the steps requested, over the window; the step also checks the audit |
| `TestSlowServerGetsNoQueueOfDials` | Had lost its check of a dial's age | No dial starts before its request |
| A scan at a set rate | Had lost its case beside saturating misses | `TestScanAtAnExplicitRateSharesASaturatedBudget` |
| A gateway's memory | No test | `TestMemoryPlanLeavesRoomForTheRuntime`, which fails without the fixed share, and `TestSmallestGatewayStaysWithinItsMemory` |

- **What they showed:** the simulated check found a fill that [ignored its owner's return](../cache/starved-owner-fails-reads.md). With that fixed, 1,000 seeds pass.
  At 80%, 2 of 1,500 seeds then kept a backlog without shedding. A first remedy cut each socket read to 20 ms of work. An independent model reviewer traced seed 378: simulated native connections reported a queue delay of 0,
  which hid the standing queue from the shedder. They now report their wait for the core, the reads have their first size, and 1,500 seeds pass.
  On a loaded machine, `warm-faults` killed the origin before `lodestar warm` had reached it, so `start_scan` now waits for the command's first progress.
  The gateway's test found [too many threads](../routing/gateway-threads-exceed-memory.md), and `all-wipe-warm` found [reads that kept writes out](../routing/read-backlog-refuses-writes.md).
- **Cost:** two more scenarios in CI.

A [second review](restored-fault-checks.md) undid the wait in `start_scan`, and confined the load within a node's limits to the seeds that need it.
The [PostgreSQL model](postgres-model-strictness.md) and the [transfer rate](transfer-latency-test.md) have files of their own.

## Tests that were wrong

| Earlier form | Why no correct system passes it | Replacement |
| --- | --- | --- |
| The overload check reads any keys at any node | A tenth of the seeds allow a node 3 fills and 12 waiters, and it must refuse reads beyond those. Seed 7100497 failed before its trigger, at the 13th waiter. | Owners get every hot key. Other nodes get as many keys and waiting reads as their limits allow, and the total load stays at 80%. The trigger ignores the limits. |
| The same with values of 450 KiB | A store of 2 MiB holds three or four, and the origin may take longer than the check's 250 ms. | Two keys, where the first form had one. The trigger reads them all. |
| A window from the instant at which paused nodes resume | It demands recovery in no time, where 3 s are promised. | A window from 3 s. |
| The PostgreSQL model compares a write with a column that is renamed | SQL has no value under that name. | The acknowledged value is kept, and compared as soon as the column is back. |

Two bounds went with the designs that they described. A transfer's window had to stay below 1.3 times a minimum rate that no longer exists; `TestTransferWindowFillsTheLinkWithAShortQueue` bounds its queue.
The executable's segments had to fit its reserve, and a node now [releases their pages](../../decisions/executable-pages.md).

- **Failed attempt:** counting only the keys of unanswered reads against a node's fills. 6 of 600 seeds still failed, and they pass once a key keeps its fill for the refresh of its hot copy.
- **Unchanged:** the plans for separate machines. The page latency of `steady`, which has no fault, has a target of 50 ms instead of its first 25 ms.
- **Never stricter:** the small size has no bound on recovery time, because a test has no speed target. `TestOverloadEndsWithItsTrigger` checks the 3 s on simulated cores.
