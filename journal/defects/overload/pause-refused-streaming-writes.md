# After a pause, a bulk loader was refused without bound

**Found by** an independent model tester of the fixes. After a pause of 1.3 s, a connection that streamed `SET`s had every write refused until its stream ended.

**Cause.** The [guard judges the start of a connection's backlog](write-behind-reads-after-pause.md), which moved only when the input ran empty. That never happens while the sender is faster than the node.

**Fix.** After each MiB of a backlog, a RESP or HTTP connection notes the time and how much input is waiting. Once it has executed that much and 8 MiB more, that time becomes the backlog's start. Counting only the server's buffers was rejected, because an old write can still be in the client's socket.

**Tests.** `TestBacklogStartAdvancesInAPipelineThatNeverRunsEmpty`, which fails without the fix, and `TestBacklogStartTrailsTheBufferedInput`. A first test on a real socket passed without the fix, and was replaced by one with scripted input.

**The same guard broke `bench read-cost`,** which stops a node between its runs and wrote to it as soon as it was ready. The benchmark now waits until a write is accepted. It was run before and after the change; it has no test, because it pins cores and counts any refusal as a failure.

**Cost.** One system call per MiB of backlog. A write behind more than 8 MiB in the buffers of the client and its proxies counts as still on its way, for which there is no bound.
