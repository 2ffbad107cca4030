# Reported collapses, repeated at fixed rates

- **Found by:** model reviews of the large runs.
- **Symptoms:** no recovery within 3 s at 80% of the capacity; a wiped region or dead shard cost the others reads; a cold fleet answered 5% of its reads late; Go clients timed out long after other clients had recovered.
- **Method:** one run each on three or four cores of a shared machine. The rate is fixed within a run, and the time before its trigger is the control. Recovery is scored from 3 s after the trigger's end.

| Fleet and trigger | Before | During or after |
| --- | --- | --- |
| Nodes on one core, 74,000 keys/s (80%): log pause of 4 s; tenfold spike | 100% fresh | 100%; 99.98% |
| Nodes at 0.1 core, 40,000 keys/s (80%): log pause | 99.27%, with late reads only | Go clients 99.996%, RESP clients 99.22% |
| Gateways at 0.06 core, 15,600 keys/s (80%): log pause; fivefold spike | 98.30% | 99.98%; 99.95% |
| Gateways at 0.15 core, 96,000 keys/s (80%): log pause; tenfold spike | 99.98% | **94%; 10%**. No verdict: the generator shared the cores, and sent 3.5% and 83% of those reads over 100 ms late. |
| 18 nodes at 0.08 core, 12,000 keys/s: eightfold load on half the CPU time | 100% | 100% for Go and cluster clients, within 2 s |
| `shard-death` at a tenth of its load | | The live shard: 99.97% from the fault, and 100% from 1 s later |
| `all-wipe-pipelined` at 27,000 keys/s | | 100% answered or refused in time |
| The same on nodes at 0.15 core, 18,000 keys/s: sixfold load | 99.86% in time | **88.9%** during it, and 99.94% after it. Every read got its reply within the timeout. |
| Nodes at 0.15 core, 48,000 keys/s: a region wiped, with three times its load | 100% | The others **99.95%** while it is down, **99.84%** while it warms, and none refused; then 100% |

Where the generator kept up, no run stayed below its control, so none showed a state that sustains itself.

## A wiped region on simulated cores

`TestWipedRegionCostsTheOthersNoRead` wipes a region while the others are at 80%, without a host's noise. At first 3 of 8 seeds failed, with the others as low as 78% for a second.
Lookups were not the cause: the cold region throttled them to a few dozen per second. Transfers were, because their least and first rates are in bytes per second, and a simulated core is 50 times slower.
With those two rates divided by 50, the others are 100% fresh on 16 seeds. The test fails if a busy node answers every lookup.
The least rate of 2 MiB/s was blamed, but [the cause was another](../warming/busy-donor-kept-sending.md).

## Repeated beside control runs

These ran once each on three cores, while a full test run loaded the machine. The checker found no wrong answer.

| Case | Control | Trigger | Verdict |
| --- | --- | --- | --- |
| Cold fleet at 0.15 core per node, at 18,000 keys/s, then six times that, then 18,000 | A warm fleet: 100% in time throughout | 97.7%, 28.4% and 99.1% in time. At the peak, 0.03% took over 1.25 s. | It ends with the load, so it looks like a shortage of capacity for misses. |
| 18 nodes at 0.08 core: eightfold load on a quarter of the CPU time, for 15 s | Before it, 100% fresh | Direct Go clients: 0.8% during it. From 3 s later, 100%, like RESP clients. | No lasting state at this size. |
| `shard-death` at a tenth of its load | No fault: 99.998% fresh | The live shard: 100% while the other is paused or dead, but 94.1% with its restart included. With that shard on a core of its own, 97.9%, 98.7% and 98.6%. | The late reads were RESP clients', behind replies of the restarting shard. [The cause was found later](../routing/shared-read-outlasts-unready-shard.md). |

## Result

- **Writes after `all-wipe-warm`** had [a cause of their own](../routing/read-backlog-refuses-writes.md).
- **Not repeated:** fleets of 136 nodes or more, and `churn` at its full size.
- **Open:** `gateway-overload-quota`. With one region on two cores, it was 100% fresh in the third second after the spike, but 84% to 97% in three of the next twelve. The generator shared those cores. [Later runs](collections-under-a-cpu-quota.md) point to garbage collections.
- **Fix and cost:** none.

## One gateway under a quota

`gateway-overload-quota` with one region and one gateway, so that the generator keeps up, on a host that withheld about a tenth of the CPU time:

| Runs | Result |
| --- | --- |
| Two at 80% of their own measured capacity | Both were 100% fresh in the third second after the spike. One stayed there; the other had two later seconds at 99.71% and 97.52%. |
| Six at a fixed 56,000 keys/s, alternating with six without a spike | No verdict. All twelve missed 99.9% before the spike was due, and their worst later seconds were 38% to 60% with it, and 21% to 60% without. |
| 19 pauses of random roles and of the generator, of up to 11 s, without a quota; five runs beside 4 to 30 busy loops | Each returned to 100%. |

Unexplained: one capacity search stayed at 45% to 61% fresh through seven probes, down to 952 keys/s. It kept no logs, and 16 further searches did not repeat that.
