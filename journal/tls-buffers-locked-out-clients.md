# The TLS buffers of a busy pool locked out new clients

**Found by** an independent model tester of the fixes. 600 connections that had each written 100,000 bytes kept new clients out, with an error that named a limit of 1,105.

**Cause.** Their input buffers held 23 MB, and [what exceeds the buffer memory counts against new connections](connection-admission.md). crypto/tls fills its buffer, and doubles it when a full record then starts near its end, so each had about twice a record's size.

**Partial fix.** On a client's connection, a read ends with its record, and one at a boundary takes at most 1 KiB. The buffer is then empty before a full record and is reused: it grows by 16 KiB. The tester's reproduction passes. The RESP error names the TLS buffers if they are the cause.

**Open.** A buffer still doubles to 32 KiB if the records grow gradually, as those of Go do. By calculation, such a pool keeps clients out from about two thirds of the limit, and one with full records from a few percent below it. Not counting the excess was rejected, because it removes a bound on memory. So was closing a pool's connection for a new one, which can make its next write unknown.

**Tests.** `TestPoolThatHasSentFullTLSRecordsKeepsNoClientOut` fails without the fix. `TestReadLimitEndsWithTheRecord` checks the framing. `TestPoolThatHasSentGrowingTLSRecordsKeepsNoClientOut` is an expected failure.

**Cost.** TLS input beyond 1 KiB takes about two reads for each record or KiB, whichever is larger. The effect on speed was not measured.
