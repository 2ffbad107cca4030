# A CI run that passes every time

**Problem.** CI refused three submissions in a row, each on other tests, one after the same commit had passed in full.

**Method.** Each stage ran beside heavy load, and each failure was traced before it was changed: [the scheduler and a mutant](../defects/tests/scheduler-missed-a-binding.md),
[tests that timed the machine](../defects/tests/tests-that-timed-the-machine.md), and [a pod's readiness](../defects/operations/pod-was-ready-before-its-peers-redialed.md).

## Full runs

Each is from a fresh clone with `CI=true`, on 32 cores unless it says otherwise.

| Commit | Other load | Result |
| --- | --- | --- |
| 66419ea5 | A load average of about 200 | Failed after 1,789 s, in four stages; see below |
| 3ac1e8a2 | The machine's host took 13 to 21 of the 32 cores | `fleet` and `model` failed. Stopped after 22 minutes, with eight stages unfinished |
| 8990905d | None | Passed in 1,337 s |
| 8990905d | Another machine, on which most stages took 1.3 to 2.6 times as long | Failed after 2,161 s: [five tests of the connector](../defects/tests/connector-tests-on-a-stalling-host.md) |
| 8990905d, 8 cores | A load average of up to 100 | 13 stages passed. The checkout was then changed under it by mistake, so its later stages do not count, and it was stopped. |
| 43df3a0f, 8 cores | None, apart from a few seconds of merging reports | Passed in 2,852 s, with a warm build cache |
| e8156078, 8 cores | None; another machine | Passed in 2,688 s |
| cf7dcd71, 8 cores | A load average of 100 to 200 | `fleet` failed: a test expected a former message, and [the audit's test](../defects/tests/audit-needed-an-unchanged-key.md). `model` was interrupted, `kubernetes` passed, and the run was stopped. Beside it, the catching tests of `verify/sim` passed their timeout of 20 minutes, and on a later commit `patroni` had five refusals during maintenance. |
| ddc1ebbd, 8 cores | The host took up to half of the cores | `fleet` failed in [`long-pause`](../defects/tests/expired-fills-were-not-counted.md). The stages after `kubernetes` were left to the next commit. |

At 66419ea5:

- `race`: 74 packages did not build, because old files were deleted from the build cache during the run, to free the disk. No test failed.
- `postgres-race`: `TestSlowLinkToAStandbyHidesNoPromotion/750ms`, a race of the test with a standby's flush.
- `mutants`: three survived. One was caught only by chance, and two had lost their condition to a change of the set-up.
- `kubernetes`: `TestThreeRegions` had 96.5% of its reads answered during the rolling upgrade, and 30% late. Its eight cores also ran two other suites, many copies at a time.
  On six cores of its own it had 922,776 of 922,776 in time. **The test is unchanged, and needs its own cores,** which `.ci/run` gives it.

At 3ac1e8a2, 16 scenarios missed targets of readiness or service, and one schedule of the model failed. The two reports that were read had no violated promise, and 13 and 21 stolen cores.
Separate cores thus do not separate stages: all share what the host grants. The stages that judge real processes now use at most two workers, while the others stay idle.
That lowers the demand, and is no proof against such a host. Running a stage again after stolen time was rejected, because it would also hide intermittent faults.

At 616c25df, `plain` and `mutants` failed on one seed of the simulation, for [a fault of its database](../defects/tests/simulated-row-lock-outlived-its-session.md). At b6d6ffa3, another seed showed [a slow failover](../defects/routing/substitute-waited-for-a-stalled-owner.md).
Both are deterministic, but any change of a schedule draws new cases, so the simulation must run after each change of a node or a router.

Single stages also passed beside that load, on seven shared cores: `fleet`, `race` and `plain` at 17f8f019, and `compatibility`, `clients` and `model` at b1349c36.

## Not traced

- `TestOriginReplicaSchedules/seed=2` never became ready, 3 of 3 times, while three cores ran three fleets at a load average of 130 to 310. It passed alone, and in the `model` stage under load.
- One run of nearly all mutants on three busy cores failed, and its output was lost. It was at a commit on which two mutants always survived.
- `TestRollingUpgrade`, which CI does not run, once refused writes on three busy cores. A restart of the origin that takes over 0.8 s does that in 5d96ac2b too.
- `TestMillionRowTransaction` reached its wait of two minutes once, on four cores at a load average of 250. It takes 12 to 23 s in its stages, and still waits for a time rather than for progress.
