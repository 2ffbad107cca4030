# The Go client's CPU time

## Problem

At 135 nodes a key cost 1.5 to 3.0 µs, against a target of 0.8. Figures are from `bench/fanout`: mock nodes on 4 cores, the client on 3, loopback without TLS, pages of 24 keys,
open loop for 3 s, with the load loop included. The hosts are shared AMD EPYC machines whose speed varies by a third, so compare within a table.

The first clue was that one processor was cheaper than two: 0.9 to 1.1 µs against 1.4 for the router alone. Work moved between cores, and each reply woke a thread.
The kernel took 0.45 µs of the cheaper figure, mostly for 10,000 socket writes a second. That is the floor at 500,000 keys/s, unless rounds get longer.

## Each change

At 500,000 keys/s, with the changes removed one after another from one build. A third run was disturbed by its host: it ranged from 1.2 to 2.6 µs, and is omitted.

| Each row adds to the one above | µs per key, two runs |
| --- | --- |
| Before | 1.76, 1.56 |
| `MGet`, with operations prepared in the turn | 1.52, 1.91 |
| `StartMGet`: no goroutine or allocation per call | 1.35, 1.38 |
| One goroutine reads all nodes' sockets | 1.17, 1.22 |
| It polls six times per round, and also starts the calls | 1.16, 1.16 |
| Prefetching | 0.97, 1.11 |
| A round's writes on another goroutine | 1.09, 1.01 |

Polling gains little here, where all replies arrive within 2 ms, and adds 2 ms to a page. It was kept for real networks, where replies are spread over the round; that gain was not measured.
The last row gains no CPU time, and takes a fifth of the work off the one goroutine.

On a busy machine, in three alternating runs each:

| Change | Before, µs | After, µs |
| --- | --- | --- |
| Operations apart from the 64-byte answers that callers read | 1.26, 1.22, 1.24 | 1.29, 1.20, 1.31 |
| That, with prefetched answers and no struct copied just after it was written | 1.24, 0.97, 0.89 | 0.95, 0.77, 0.87 |

The guess had been that the operation's size was the cost. Its hottest instructions were instead loads that waited for earlier stores.
Locking the loop to its thread was dropped: 0.97, 0.84 and 1.16 µs against 0.89, 0.77 and 1.12.

## Overload

One goroutine is a ceiling, and the first version collapsed at it: 3% to 14% of pages in time at 2M keys/s.

| Cause | Change |
| --- | --- |
| The loop started new calls before it read replies, so the limiter's probe saw no queue. | Calls start only when no reply waits. |
| Between two long batches one probe was punctual, which reset the count of late ones. | Probes are weighed by time. |
| A backlog started at once and left the processor's cache, and the turn allocated its values. | 128 calls per poll; callers allocate. On 2 busy cores at 2M keys/s: 3, 68, 3 and 1% in time before, and 4, 84, 72 and 77% after. |

The first two were measured only together. Yielding the processor between polls gained nothing.

## Result

Three alternating runs of e20f79c and 674e9e7. Each cell has µs per key, and below 100% the pages in time.

| Keys/s | `MGet` before | `MGet` | `StartMGet` |
| ---: | --- | --- | --- |
| 500,000 | 2.16, 2.03, 1.78 | 1.96, 1.53, 1.65 | 1.19, 0.95, 0.91 |
| 1M | 1.64 (96.3%), 1.75 (99.6%), 1.29 | 1.51 (97.9%), 1.18 (98.4%), 1.43 | 1.03 (99.2%), 0.78 (99.7%), 0.70 |
| 2M | | | 0.78 (75%), 0.79 (66%), 0.78 (68%) |

The target is missed at 500,000 keys/s. A page's median rose by 1 to 3 ms.
