# A gateway kept finished requests, and doubled its memory

**Found by** a model tester. Plain `MGET`s of shared keys took a gateway of 1 GiB to 2 GiB within a minute.

**Cause.** A fill's first waiter is in an inline array. A second waiter moves the slice to the heap, and only the slice was cleared. Each free fill thus kept one request, which reaches its whole command, with values that no reservation counted any more.

**Fix.** A free object refers to no request, value or connection. Every pool and reused slice of the servers and the client was read for that:

| Object | What it kept |
| --- | --- |
| A gateway's or sidecar's free fill | Its first request |
| A finished router operation | A marked-stale fallback, of up to 1 MiB |
| The lookups of a RESP loop, and the native server's pooled ones | A gateway's evicted copies |
| A session, which pooled replies, the relay and the writer refer to | Its closed connection, with the unsent replies. It is now an object of its own. |
| A RESP loop's keys | A transaction's replies |
| The native server's pooled input | A large write that did not decode |
| The Go client's pooled calls, operations and results | Large values that it had returned, and conditions |

The cache node's free fills, the origin's spare group, and the pools of codecs, chunks and buffers were already cleared or bounded. A cache node's local reader keeps the keys and values of its last lookups, one batch for each reader, which was left.

**Tests.** The files `retention_test.go` hold weak pointers across one collection, and `TestFinishedOperationKeepsNoFallback` covers the router. Each failed without its fix. The transaction's keys and the undecoded write have no test.

**Cost.** One store for each key of a lookup or call, and one allocation for each connection.
