# A slow client was closed as if it had stopped

**Found by** an independent model tester of the protocols. Clients that read replies or sent a value at 60 kB/s were closed after 10 s.

**Cause.** Linux reports room in a socket only once a third of its buffer is free, and the input's timer restarted only with a complete command. The timeouts of HTTP and of the native protocol ignored progress altogether.

**Fix.** A blocked connection tries to send whenever it is checked. A socket that no loop polls cannot do that, so it limits the kernel's unsent bytes instead. Doing so everywhere would shorten the pipelines that a client can write before it reads. In all three protocols, 16 KiB of input restart the timeout, and so does output.

**Tests.** `TestSlowReaderIsNotClosed`, `TestSlowSenderIsNotClosed`, `TestSlowClientIsNotClosed` and `TestOnlyAClientThatStopsIsClosed`, which fail without the fix.

**Cost.** A slow client holds its buffers longer. HTTP writes values in parts of 64 KiB; the effect on speed was not measured. An HTTP client that stops is closed up to 2 s later.

**Large HTTP responses.** After the first fix, a batch response that exceeded the socket's buffer still needed a third of that buffer read per timeout. A blocked write now checks each second whether the client has acknowledged more bytes, and then restarts its timeout. Retrying the write is not possible, because a timeout ends a TLS connection. `TestSlowReaderOfALargeBatchIsNotClosed` fails without this.

**A fault of the first fix.** A blocking socket wrote its queue in steps from one growing array, which retained up to 3 MB more than was unsent, and `TestLargestReplyIsStreamed` failed in 4 of 96 runs on shared cores. Each step now has its own allocation.
