# An origin that caught up had no memory bound

- **Found by** an independent model tester, and the markers' keys by a model review.
- **Symptom.** After 180 updates of 17 MB each during an outage, the origin passed 3.5 GiB before it had caught up, and again after a restart. One that kept running reached 2.6 GiB.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| The backlog neither advanced nor stopped the stream before the first marker, which follows all retained WAL. It is last in, first out, so it must wait for the transactions that an earlier stream began. | Those all precede the saved anchor, so it waits only until the stream has passed that. |
| Each spilled transaction had a Pebble store of its own, with memtables, a cache and its last batch. So had each open one, and each of a saved backlog, whose numbers the origin does not control. | They share one store, under a prefix each. A scan keeps its last key instead of an iterator, which would pin the others' files. |
| Each open transaction could have 16 MiB on their way to disk. | The stream has one spill in progress at a time. |
| `GOGC=400` multiplied all of that by five, and in a build without cgo also Pebble's cache of 512 MiB. | The heap has a limit of 1 GiB, which rises only with the live heap. |
| A miss that timed out left its key in its marker until a stream reached that. | It withdraws the key. |

## What was tried

`catch_up_memory_is_unbounded` with 50 transactions, one run each, on two cores of a machine with a load average above 100:

| | Peak RSS | Origin's CPU time | Bytes written | Time to catch up |
| --- | --- | --- | --- | --- |
| Before | 2,463 MiB | 10.7 s | 0.9 GB | 31 s |
| Bounded backlog | 769 MiB | 16.9 s | 3.3 GB | 79 s |
| That, and dropping superseded transactions first | 737 MiB | 10.5 s | 1.5 GB | 33 s |

The unbounded backlog had applied only the last update of each row. A full one made room for one transaction at a time, and so applied nearly all of them.
Before the first marker, the stream now also waits while the backlog shrinks without a record. Later it does not, since markers would wait too.

- **Tests.** `TestBacklogIsBoundedBeforeTheFirstMarker`, `TestFullBacklogStopsTheStreamOnlyAfterTheSavedOne`, `TestSpilledTransactionsShareOneStore`, `TestTimedOutRequestsLeaveNoKeysInMarkers` and `TestCatchUpAppliesMoreLargeTransactionsThanTheBacklogHolds`.
  Only the script shows the heap's limit, and no test the single spill.
- **Cost.** More collections once the live heap exceeds 200 MiB, as it does in a build without cgo whose cache is full.
- **Not bounded.** A transaction keeps 8 bytes for each subtransaction that changed a mapped row, and a map of the aborted ones.
