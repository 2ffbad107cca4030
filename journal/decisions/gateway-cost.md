# What a page costs a gateway

## Problem

One gateway core should answer twice twemproxy's pages per CPU-second for `MGET` of 24 over 20 nodes, and add under 0.3 ms. `go run ./bench gateway --items 1000000`
measures both, with 500 closed-loop connections and 1,000 writes/s, without TLS to the clients. The first version gave 1.6 times on Zipf pages of 8 items and 0.9 on uniform ones, on a busy machine.

## Profile

With no hot copies, system calls were 36% of the time: 17 points for the reply, 11 for the writes to nodes and 6 for reads. The largest user functions were those that first touch a key's
state: its fill, its request, and its slots in three tables. That state is about 1 KB per key, and has left the cache when the node's reply arrives.

| Change | Handling replies, relative to the time of the client's socket write | Starting reads, likewise |
| --- | ---: | ---: |
| Before | 0.66 | 0.50 |
| A small value is lent to RESP, which copies it anyway | 0.76 | 0.59 |
| Also prefetching 32 keys' state at a time (three profiles) | 0.63-0.68 | 0.43-0.45 |

Those single profiles of a busy machine do not separate the two changes: the first shows no gain by itself. On a quiet machine, in three alternating runs, both together took Zipf pages from 591 (381-593)
to 750 (715-840) thousand keys per CPU-second, and uniform pages from 484 (469-548) to 583 (578-650). Other commits lie between the two that were timed.

Rounds of 6 ms instead of 3, and never sending a round early, each left the writes to nodes at 14-15% of the time. Neither was kept.

## Result

| Page | Times twemproxy, three runs |
| --- | --- |
| `MGET` of 8 items, Zipf 0.99 | 2.26, 1.89, 2.01 |
| `MGET` of 8 items, uniform | 1.56, 1.74, 1.62 |
| `MGET` of 24 items, Zipf | 3.57, 3.15, 3.39 |
| 24 pipelined `GET`s of 8 items, Zipf | 3.11, 3.09, 2.57 |

At 200 pages/s a whole uncached page takes 0.47 ms at the median, and 0.42-0.46 ms through twemproxy. That includes the nodes and the client, whose part was not measured, so the 0.3 ms is not shown.
