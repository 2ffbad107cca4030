# Scenarios and simulated checks had been loosened

- **Found by:** a model review of the repository's history.
- **Symptom and cause:** after a failure, a test got a later start, a lower load or an exemption.

| Test | Loosened form | Present form |
| --- | --- | --- |
| Each seed's overload check | 60% load; one key on nodes with few fills or large values; waited for a new log's map | 80%; as many keys as the node has fills, or two large values; no wait |
| `all-wipe-warm` | Writes counted from 1 s after the scan's start | From readiness |
| `region-new-addresses`, `region-new-names` | Earlier figures 10 to 15 s after the pause | Also 3 to 5 s after it |
| `churn` | Read 100,000 keys back | All of them, under a raised budget, with another minute per 2 million writes |
| `log-pause`, `gateway-overload` | A shared core instead of a CPU quota | Both; the quota is in `log-pause-quota` and `gateway-overload-quota` |
| Recovery at the small size | Per region; 80% in every chaos run; one local read in `slow-origin` | Also per node; 99.9% unless the seed's misses cannot all be served; 60% |
| `origin_use` | A share of the budget that the origin reported at the window's start | A share of what the steps requested, over the window; the step also checks the audit |
| `TestSlowServerGetsNoBacklogOfDials` | Had lost its check of a dial's age | No dial starts before its request |
| A scan at a set rate | Had lost its case beside saturating misses | `TestScanAtAnExplicitRateSharesASaturatedBudget` |
| A gateway's memory | No test | `TestMemoryPlanLeavesRoomForTheRuntime`, which fails without the fixed share, and `TestSmallestGatewayStaysWithinItsMemory` |

- **What they showed:** the simulated check found a fill that [ignored its owner's return](starved-owner-fails-reads.md). With that fixed, 1,000 seeds pass.
  At 80%, 2 of 1,500 seeds then kept a backlog without shedding. A first remedy cut each socket read to 20 ms of work. An independent model reviewer traced seed 378: simulated native connections reported a queue delay of 0,
  which hid the standing queue from the shedder. They now report their wait for the core, the reads have their first size, and 1,500 seeds pass.
  On a loaded machine, `warm-faults` killed the origin before `lodestar warm` had reached it, so `start_scan` now waits for the command's first progress.
  The gateway's test found [too many threads](gateway-threads-exceed-memory.md), and `all-wipe-warm` [misses its write target](overload-at-fixed-rates.md#writes-after-all-wipe-warm) on few cores.
- **Failed attempts:** with every hot key on every seed, 10 of 200 seeds failed, 8 of them before the trigger. With the keys limited to the node's fills, the only such failures left had more large values than the store holds.
  Those are configured limits, so the keys stay within them.
- **Not restored:** a window that starts at the instant at which paused nodes resume. It would demand recovery in no time, where 3 s are promised.
  The small size has no bound on recovery time, because a test has no speed target; `TestOverloadEndsWithItsTrigger` checks the 3 s on simulated cores.
- **Cost:** two more scenarios in CI.
