# The TLS buffers of a busy pool locked out new clients

**Found by** an independent model tester of the fixes. 600 connections that had each written 100,000 bytes kept new clients out, with an error that named a limit of 1,105.

**Cause.** Their input buffers held 23 MB, and [what exceeds the buffer memory counted against new connections](connection-admission.md). crypto/tls fills its buffer, and doubles it when a full record then starts near its end, so each had about twice a record's size.

**First fix.** On a client's connection, a read ends with its record, and one at a boundary takes at most 1 KiB. The buffer is then empty before a full record and is reused: it grows by 16 KiB. The tester's reproduction passes. But a buffer still doubled to 32 KiB if the records grew gradually, as those of Go do, and such a pool kept clients out from about two thirds of the limit.

**Second fix.** Each connection reserves those 32 KiB at admission, and the accounting of growth is deleted. Each role's memory plan has an allowance for TLS, and a reservation is divided between it and the buffer memory in proportion to their sizes. A node's allowance is a second quarter of the store, which releases it when the heap needs it.

**Rejected.** Reserving it all in the buffer memory leaves a default node under 300 of its documented 1,000 connections. Taking the allowance from the store at start costs every node a quarter of its entries, with or without large pools. Closing a pool's connection for a new one can make its next write unknown.

**Tests.** `TestPoolThatHasSentGrowingTLSRecordsKeepsNoClientOut` was an expected failure. It and the test with full records now go to the exact `maxclients`. `TestInputBufferStaysWithinItsReservation` reads the real buffer's size after seeded sequences of records. `TestTLSMemoryIsChargedAndReleased` had been loosened to 14 KiB and had lost its check of a refusal; it now requires 32 KiB, the refusal on both ports, and the release of every byte.

**Cost.** A node of 60 MiB takes about 80 TLS connections, and a gateway of 1 GiB 12,000 instead of 20,000, whose largest buffers never fitted. A node with a full, busy pool loses up to a quarter of its entries until it restarts. TLS input beyond 1 KiB takes about two reads for each record or KiB, whichever is larger. The effect on speed was not measured.

## A failed attempt at 20,000 connections in 1 GiB

Their reservations take 762 of the 960 MiB that a gateway divides. A trial build raised the allowance for TLS from 120 to 413 MiB. Nearly all connections sent records that grow their buffers, and 300 others then sent large reads and writes.

| Build | Connections | Peak resident MiB before that load | After it |
| --- | ---: | ---: | ---: |
| Unchanged | 12,187 | 856 | 994 |
| Trial | 18,876 | 985 | 1,084 |

So the trial broke `gateway.memory`, and was dropped. That does not show that 20,000 are impossible: smaller limits for requests were not tried. Two other options were not built. crypto/tls has no interface that releases its input buffer. Admitting connections at their initial size means closing one when its buffer must grow, which makes its write unknown. `TestDefaultMemoryHolds20000TLSConnections` is an expected failure.
