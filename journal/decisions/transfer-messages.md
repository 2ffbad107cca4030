# The packets, handshakes and scans of a warm-up

## Problem

At [full size](where-the-time-goes.md), a recipient exchanged 1,200 more packets a second each way than before the fault, the slowest nodes paid 1.4 to 1.7 times the mean for an entry,
and most late reads fell in a restart's first two seconds. One restart of 8990905d was then profiled, on busy hosts.

| Seven recipients, 21 s after the restart | Share of the process | Six near donors, in the first 4 s | Share of the process |
| --- | ---: | --- | ---: |
| Install | 29% | Gateways' requests | 26% |
| Of which the table of hot copies | 8% | Their own dials and handshakes | 19% |
| First touch of huge pages | 26% | Scans | 15% |
| Reading TLS | 13% | Of which selecting a tier's slots | 13% |
| Parsing and hashing | 8% | Accepted handshakes | 2% |
| Listing the warming partitions on each tick | 2% | | |

So the system calls of a recipient are mostly page faults, which are already prefaulted in huge pages, and not messages.

## Test beds

- **Virtual time.** `go test ./internal/cache -run ManyDonors -v -wide-entries 4000000 -wide-rate 40000000`: one recipient of 497 MB in 32 partitions, and 64 donors at 30 and 60 ms.
  All its messages share one queue of that rate. A packet costs nothing there. The run needs about 4 GB.
- **TCP.** A separate program sent 40 MB/s of chunks over 60 connections, through a TUN relay with those round trips, BBR and an MTU of 60,000. One run per row.

## Chunks

A chunk was limited to 2.5 ms of the receive rate, and a scan ends between leaves, which hold about 60 kB. A slow node thus got the smallest chunks, which made it slower.
Below one leaf, the donor also hashes and sorts the whole leaf for each chunk. The limit is now 20 ms, up to 256 KiB, unless lookups wait behind the chunks.

| Recipient's capacity | Chunks before | After | Pings before | After | Warm before, s | After, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 40 MB/s | 6,042 | 2,590 | 6,666 | 3,306 | 14.9 | 16.0 |
| 18 MB/s | 8,433 | 2,590 | 9,272 | 3,585 | 29.6 | 32.1 |

The times are the cost, with that of the gradual start: at the same queue delay, larger chunks leave a machine idle more often. The gain is in packets.

| Chunk | Packets in per MB | Out | Reads |
| --- | ---: | ---: | ---: |
| 62 kB | 41.6 | 40.9 | 105 |
| 85 kB | 34.7 | 36.2 | 97 |
| **220 kB (chosen)** | 23.4 | 23.9 | 79 |
| The same in one write, not in batches of 128 KiB | 23.1 | 23.8 | 79 |
| And without a pong | 19.1 | 19.9 | 77 |
| Also with `TCP_QUICKACK` off after each request | 18.9 | 13.7 | 76 |
| Or with reads of 256 KiB | 19.1 | 21.1 | 30 |
| 480 kB | 19.5 | 18.1 | 74 |
| 1 MB | 18.6 | 15.8 | 73 |

Full packets would be 16.7 per MB. At 33 MB/s the first row is 1,370 packets/s, which explains the 1,200. The rows after the chosen one were not built into the product.
Chunks over 256 KiB would save a quarter more, but each holds a donor's replies for longer. **Wrong guess:** that the batches of TLS records split packets.

## The start

| Change | Before | After |
| --- | ---: | ---: |
| A recipient starts with 4 donors of other regions, and adds 20 a second: donors in the first 500 ms | 64 | 14 |
| Its requests in that time, at 40 MB/s, with the other changes | 319 | 113 |
| A warm node leaves returning owners to the queue of dials: dials in 200 ms, for 32 partitions | 33 | At most 8 |
| A hot tier's scan is charged as a full chunk: time between empty ones at 256 KiB/s | 0.5 ms | At least 15 ms |

A scan of the hottest tier reads 4,096 buckets for about 31 kB, so a donor could be busy at 2 MB/s, and lowering its rate hardly relieved it. The charge has a price where `cache.transfer_rate` is the limit:
by arithmetic, a partition of 60 MB is charged about a tenth more.

**Removed:** d82ba801 also dialed only one owner of each partition at once, which left a ready node with 41 links instead of 64. A tester paused that owner, with regions 200 ms apart. In 4 of 4 runs the node then read
the origin 1 to 8 times for keys that the other owner held, because the handshake outlasted a miss's wait. A cold node dials both again, and `TestRecipientOfManyDonors` requires that.
A second tester then saw no origin read from one restarted node in 3 runs. With its whole region restarting, 6 of 8 runs had one to three, and 5 of 8 with 8990905d; that is a known issue.

Mistake: at first a transfer got a second donor only after its hottest pass, which a first donor that only refused kept from ending. `TestRecipientLeavesFirstDonorsThatOnlyRefuse` showed it.

## The end

Transfers took equal turns, so one whose donors sent small chunks was left over. The turn now goes to the least cursor. With both donors of one partition at 1 MiB/s, that partition ends
0.8 s after the others instead of 2.4 s, and the node is warm after 7.6 s instead of 8.8 s.

## The process

The tick no longer loads every partition's state to list those that are warming. The install [prefetches](transfer-copies.md#results) the table of hot copies after all: that had gained nothing on idle cores,
but a paced node finds the table evicted for each chunk. Neither gain was measured on the machines that showed the cost.

## The receive rate: no change

A recipient's rate reaches its queue a round trip late. In virtual time at 40 MB/s it can oscillate between 17 and 70 MB/s: the search overshoots, and the overload restarts it at 16 MiB/s.
The table has the share of the capacity that was used, from single runs with values of 2 or 4 kB. A stall takes 3 to 37 ms, and they total 14% of the time.

| Variant | 40 MB/s | 60 MB/s | 40, with stalls | 55, with stalls |
| --- | --- | --- | ---: | ---: |
| Unchanged, for two sizes of data | 0.77, 0.77 | 0.63, 0.76 | 0.72 | 0.68 |
| The search gain returns gradually | 0.78 | 0.75 | | |
| A third of the tracking gain | 0.74 | 0.79 | 0.70 | 0.66 |
| The rate resumes at 85% after an overload (644b0ce7) | | | 0.73 | 0.72 |
| The last two together | 0.81 | 0.82 | 0.79 | 0.71 |
| The same, and a queue of two chunks | | | 0.81 | 0.84 |

The size of the data changes a result as much as most variants do, and donors share the controller, so none was kept. Only the longer queue gained clearly. It also lengthened the queue's 90th percentile
from 27 to 34 ms at 55 MB/s, where a resident read times out after 25 ms, and `TestTransferYieldsOnlyToTheNodesOwnDelay` rejects it.

## On 66 machines

One restart each, on hosts that withheld 14% and 15% of the recipients' time. 216eae48 has the larger chunks and the gradual start, but not the order of turns or the prefetch.

| Commit | Warm: first, half, 90%, last, s | Recipients: process, kernel, idle, % | Packets in per MB, three recipients |
| --- | --- | --- | --- |
| 8990905d | 39, 49, 63, 64 | 35, 37, 14 | 26, 26, 26 |
| 216eae48 | 40, 47, 56, 64 | 33, 35, 18 | 25, 27, 24 |

[Two more pairs](second-full-size-table.md#a-sixth-of-the-size) followed. The median's gain is within the difference between runs, and the saved time went to idling. Incoming packets per MB hardly fell, while those that the recipients sent with data halved.
These nodes have 186 partitions and ran faster than those at full size, so their chunks were probably larger before too. **The pacing's idle time is what remains to be taken.**

## Not built

| Idea | Objection |
| --- | --- |
| A few partitions at a time, from a few donors | A donor would get a random number of fast streams instead of about 15 slow ones, so some would saturate. |
| Prefaulting on a thread of idle priority, in the pacing's gaps | On one core, that thread can hold the runtime's only processor while it is starved. |
| No resident reads until a node holds its hottest entries | All traffic of gateways was 420 of one recipient's 1,400 incoming packets a second, and 5% of the recipients' processes. |
| A minimum rate that grows with the cores | It would take from the reads of a donor whose turn is already saturated. |
