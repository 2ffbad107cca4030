# Random faults on real processes

## Problem

The written scenarios inject one fault each, and the simulation has no real sockets, signals or goroutines. Overlapping faults
on real processes were untested.

## Design

| Option | Result |
| --- | --- |
| A goroutine per fault that reacts to the fleet's state | Not built. It needs a second runner, and a seed would not fix the faults. |
| Generate a scenario from the seed | Chosen. It shares the runner, load, checker and report, and a unit test can check 300 plans against the promises' limits. |

- **Rounds.** A plan cannot see when a wiped log replica has caught up. So each round may damage one replica's disk, and ends with a
  wait until all are ready. That also tests recovery about every 18 s instead of once, which is how finding 3 appeared.
- **Subsets.** Each round uses a random subset of the fault kinds and roles. A fleet that refuses everything keeps every promise.
- **Leaves do not block.** `leave` waits for the exit, which a partition can delay forever, so it is split into begin, finish and abort.
- **Logs are searched.** A crash during a requested exit counts as expected, and a race report ends no process.
- **Static targets.** The plan names replicas and not `log-leader`, so that it knows which are down.

## Findings

1. **Promise 3 broke on one RESP connection** (seed 201). A `STRICT` read returned version 31398, and a later `GET` 30882. A read whose
   own version was high enough did not receive the earlier result. When its value was dropped for lack of buffer memory and the
   second read was refused, the reads behind it had no bound. Fixed in fd6fe67.
   - The seed found it by accident: the load generator had stalled for 130 s, and then sent thousands of commands at once. A scenario
     of ten such surges, each followed by a pause of the log and origin, gave 4 violations before the fix and 0 in two runs after.
     Chaos runs now include surges, and half of the other seeds use the smallest memory limit.
   - A random-schedule unit test with refusals passed on the broken code in 12 of 12 seeds, so it was discarded. The directed test
     fails on it in all three ways that a second read can be refused.
2. **A 48 MiB node exceeded its limit** (102.5% in seed 510, and 117.8% in seed 511 while starved of CPU). The plan reserved 20 MiB for the
   executable, and 24.2 MiB was resident. The plan and the minimum were raised. The runs with a 56 MiB limit are below. The Go heap limit is
   soft, and the executable does not explain all of the 117.8%.
3. **A leaving node exited without a hand-over** (seeds 110, 210 and 310). It had restarted while the log was unreachable, so it had no map, which a fix
   for a simulation finding took to mean that it owned nothing. Half a region then had no owner, a new node got no partition,
   and other leaving nodes never exited. It now exits without a map only after a replica that supplies heads has sent none.
4. **A dead owner in another region blocked a hand-over** when all live owners were cold (seed 310; diagnosed from logs and by reading). The
   successor now takes over, and keeps waiting for a donor.

No run had a panic, a race report or an unexpected exit.

## Runs

Each run had `--duration 3m`, with `GOMAXPROCS=2` at nice 19, five to eight at a time, on a shared 32-core machine whose load average was
50 to 360. Most runs from b4d8de7 on used `--load-scale 0.4`, and the race builds 0.2 or 0.4. Seeds 3xx had `--log-retention 2s`, 5xx
the eviction flags of `docs/develop/verification.md` (with 48 MiB and doubled values below 530), and 8xx `--log-inline-limit 0 --log-retention 1s`.
Seeds 420, 44x and 9xx had small values. 0645bdb was 208f4e9 with the fix for finding 3. Surges start at b4d8de7.

| Commit | Passed | Failed |
| --- | --- | --- |
| 409198a | 100, 101, 200, 300, 301, 500, 501 | 201: finding 1, 400 (race): starved |
| 3cc2613 | 420 (race) | 110: finding 3, 210: finding 3, 310: finding 3, 510: finding 2 |
| fd6fe67 | 111, 112, 311 | 211: starved, 430 (race): starved, 511: finding 2 |
| 0645bdb | 110, 201, 210 |  |
| b4d8de7 | 120, 220, 311, 320, 440 (race), 441 (race), 531 | 310: starved, 530: starved |
| dc0f281 | 121, 122, 211, 221, 222, 310, 321, 322, 530, 532, 533, 620, 621, 622, 720, 721, 820, 821, 900, 910, 920 |  |

The starved runs had almost no CPU for minutes: in a sample from that time, each process ran for 0.04 to 0.15 s per second and its
threads waited 1.9 to 3.2 s for a core. Pinning the first runs to 8 cores was a mistake, since higher-priority work then stopped them
completely. The final 3 s of seed 400 fell into such a stall and held no operation. Seed 430 was ended after 14 minutes and not repeated.
A run that ends with an error gets no verdict, and is not counted below.

46 runs reached a verdict, with 138 minutes of `--duration`: 12 under the race detector, 24 with the eviction flags, and 90 with a log
retention of 5 s or less. They had 468 rounds, 2,967 changes of the blocked routes, 807 surges, 386 completed and 419 aborted leaves, and:

| Fault | Cache | Log | Admission | Origin |
| --- | --- | --- | --- | --- |
| `kill` | 3,882 | 1,722 | 1,044 | 650 |
| `stop` | 1,210 | 645 | 370 | 217 |
| `pause` | 3,380 | 1,592 | 1,018 | 549 |
| `wipe` | 2,168 | 229 | 0 | 0 |
| `restore_disk` | 1,427 | 180 | 0 | 0 |
| `install_export` | 498 | 0 | 0 | 0 |

The checker judged 20,365,159 replies, of which 1,339,629 were `STRICT` and 275,253 `MINVERSION`, and 1,421,279 origin reads. The greatest
staleness of a fresh read was 1.86 s. The nodes met 1,237 log gaps, and rejected 21,797 fills by fence and 9,654 by floor.
They evicted 262,020 entries in the runs that had that counter. Seeds 530 to 533, with 3,000 keys, each evicted 7,928 to 19,861 entries and
read the origin 26,314 to 47,413 times, at 85% to 89% of the 56 MiB limit.

## Repeat at 70beecf

Twenty runs of 3 minutes on ten 8-core machines: seeds 1000-1009 with defaults, and 1100-1109 with `--log-inline-limit 0`, 56 MiB and
values of 8-32 kB. Eight reached a verdict, and all eight passed. The others got none:

- Ten ended because a restarted process found its port taken. Those machines' ephemeral ports start at 16384, and `--base-port 0` chose
  ports up to 32767. It now stays below 16384.
- Seed 1106 was still running when the machines were released.
- Seed 1109 timed out waiting 3 minutes for a node to leave. It drew a transfer rate of 256 KiB/s, which with those values needs
  minutes. A local repeat showed the donor sending at its limit and the successor receiving, but was not run to its end.

Those twelve seeds ran again at 189d838, seed 1109 with `--transfer-rate 8MiB`. No port was taken, and eight passed. The other four
(1104 to 1107) are exactly the large-value runs at 256 KiB/s, and none got a verdict: 1105 timed out waiting for a node to leave, and
three were stopped after 11 minutes. The generator's timeouts do not scale with the data size over the transfer rate, and a run that
ends on a timeout did not check its history. Both were fixed in 1e1480f.

## A transfer that never ended

With verdicts, those four seeds were started together on six cores, which was far too few. Two were interrupted. In 1105 and 1106 no promise was violated, but a leaving node
had not handed over after 6.5 minutes. Alone, 1105 passed, which could have been taken for the answer. The fault was real: a recipient abandoned its requests at each 50 ms
stall, while the donor kept them queued and spent its rate on them. `bulk-transfer.md` has the fix. At de8022a all four pass, two on each 8-core machine, with 60 MiB, the new minimum.

## A schedule that stops the log

Seed 90732 on PostgreSQL (`--origin-replicas 3 --gateways-per-region 1 --size small --duration 30s`) did not recover within a step's 3 minutes. log-0 is killed, log-2 stops with log-1 as its witness, log-1 is paused before the two have returned,
and log-1 then loses its disk. The first diagnosis was that two restarts beside a lost disk stop the log until an operator acts, and the known issues said so. That was wrong. On real processes at 01360d64, until a `STRICT` read returned the last write:

| log-1 returns with an empty disk after | Time |
| --- | --- |
| All three were killed | 1.0 s |
| log-2 stopped with log-0 as its witness, which was then killed | 1.0 s |
| log-2 stopped with log-1 as its witness | 330.6 s |

The last is the [documented wait](../../docs/concepts/recovery.md#a-replica-restarts-while-another-is-down) for a lost witness, and ends by itself.

| Option for the plan | Result |
| --- | --- |
| Draw no lost disk while two replicas restart | Rejected: the log tolerates that. |
| Add 5.5 minutes to the timeout | Rejected: it would excuse other slow recoveries. |
| Omit the lost disk after a stop that may have a witness | Rejected: most such stops have none, or are confirmed in time, and the plan would lose its strongest fault. |
| Make that stop a SIGKILL | Chosen. Every lost disk stays. In 2,000 plans of a minute, 4,031 of 5,005 stops of log replicas stay. The four plans that CI runs are the same, step for step. |

The rule counts any earlier fault of the third replica in the round, and any cut, because a plan cannot bound a reconnection's time on a loaded machine. It does not cover an old disk that holds the stop record of an earlier round,
whose witness has since lost its disk, and that returns while both others restart. No seed has shown that.

## A load that exceeded its budget

Seed 90721, with the same flags, stayed at 96.4% fresh for 3 minutes after its last fault, with the origin at its budget. It draws a budget of 500 and no inline values, and PostgreSQL runs have 600 writes a second
instead of 150, each of which can cost an origin read. No fleet could meet its 99.9%. Lowering that to 80%, or raising the budget throughout, would have weakened the run. The faults now meet the same load and budget as before, and only the
final recovery check has a budget that is higher by the 450 added writes. The seed then passed in 42 s. No plan of CI changes.

## Not covered

Power loss, corrupt and full disks, partitions inside a region, and two damaged log replicas at once. The race detector saw little of
the eviction path: that combination was too slow for this machine.
