# Dropped large values took a sidecar past its memory limit

- **Found by** a model tester: 16 to 32 connections pipelined reads of 300 kB values. A sidecar of 32 MiB reached 46 MiB, and a gateway of 96 MiB 185 MiB.
- **Wrong guess.** That a queue had no bound in bytes. The sidecar's live heap stayed at 8 MB while it reached 33 MiB, and the gateway's at 20 MB.
- **Cause.** Each value was allocated twice, for its frame and for its waiter, although most were dropped at once for lack of buffer memory. A sidecar has 3 MB of headroom, so it collected after every five values.
  The runtime lets a heap pass its limit when collections take half of the CPU time. That last step is inferred: the trace showed heaps of 16 MB before a collection, against a goal of 11.
- **Fix.** The router reuses the buffer of the previous large frame. A value of any size is lent to a sole RESP waiter, which copies it only if it has the memory, and the near cache copies it only if it has room.
- **Tests.** `TestConsecutiveLargeRepliesShareOneBuffer`, `TestValueIsLentToASoleWaiterAndClonedForItsCopy` and `TestDoneCopiesALargeValueThatIsLent`. The last two have mutants.

Each cell has three alternating runs of 12 s, with 32 connections, on four shared cores of which the host withheld up to half. The sidecar's pipelines had 20 reads of 300 keys, and the gateway's 100 of 1,200.

| | Peak, MiB | Collections | Their share of CPU time, % |
| --- | --- | --- | --- |
| Sidecar, before | 39, 27, 27 | 768, 1,006, 1,459 | 30, 28, 27 |
| After | 26, 27, 26 | 184, 251, 225 | 4, 4, 3 |
| Gateway, before | 84, 74, 75 | 285, 282, 282 | 6, 6, 6 |
| After | 72, 74, 74 | 115, 139, 127 | 3, 3, 3 |

The old sidecar reached 50 and 56 MiB in two other runs. In runs of 5 s, it made a median of 169 collections, 110 with only the reused buffer, and 52 with both changes.

**Not reproduced.** The old gateway stayed under 86 MiB in about 20 runs, with `GET` and `LS.MGET`, 20 to 1,200 keys, slow readers, one core, and six busy processes beside it. So the same cause is likely for its 185 MiB, but not shown.

**Open.** Deep pipelines lose most of their goodput. The old gateway answered 560 values a second to 16 pipelines of 8, and about 65 to 32 pipelines of 100, which ask for 960 MB at once; the new one 1,100 and about 75.
It learns a value's size only with the value, so it fetches all, drops most, and runs out of time to read them again. A window for each connection, from its recent value sizes, was not built.
