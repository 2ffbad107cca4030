# A write behind reads outlasted the refusals after a pause

**Found by** an independent model tester of the fixes. A `SET` that had waited 20 s in a paused node's socket, behind 40,000 reads, overwrote a later acknowledged write.

**Cause.** After a pause, writes were [refused for one request timeout](../cache/late-writes.md). The connection parsed this one later, once the reads had freed memory.

**Fix.** A RESP or HTTP request carries the time since which its connection has had unexecuted input, and the guard judges that time instead of the present. Refusing every write that is more than a timeout behind its pipeline's start was rejected, because it would break bulk loads on a healthy node.

**HTTP.** The first fix left it out, and an independent model tester showed a `PUT` behind four misses that overwrote a later write. An HTTP backlog ends if the socket was empty before a response's last write and nothing is buffered after it. A read whose deadline has passed finds the buffered input, also that of TLS. Checking the socket only after the response was rejected: a busy client's next request would often be there already.

**Go client.** The native protocol was left out too, because it never waits for memory. But it reads no input while its client has unread replies. An independent model tester showed a `Set` behind 20 MB of replies, on a link of 5 MB/s, that overwrote a later write. It now tracks the same backlog, and `TestWriteBehindUnreadRepliesHasItsBacklogsStart` fails without that. The mock node of every protocol's tests now rejects a write without that time.

**Tests.** `TestWriteBehindReadsHasTheirBacklogsStart`, for each protocol, and `TestWriteWhoseBacklogSpansAPauseIsRefused`, which fail without the fix.

**Cost.** After a pause, a connection's writes are refused until its backlog has ended once or [has advanced](pause-refused-streaming-writes.md). Each write to an HTTP socket takes one more system call; the effect on speed was not measured.

**A fault of the first fix.** Its test failed in a full run on a loaded machine. A blocking socket reads 4 KiB at a time, and between two reads the backlog seemed to have ended. It now reports input while
its last read was full or the kernel held more. The test then passed 96 runs on two shared cores, of which over half had failed. Small TLS records that the library has buffered stay invisible on such a socket.

**A fault of that remedy.** An independent model tester sent commands of exactly 4 KiB. The last read was then always full, so the backlog never ended, and all writes after a pause were refused. A read that does not wait now follows each full one. `TestInputEndsAfterAFullRead` fails without it.
