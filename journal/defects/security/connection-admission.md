# Idle connections locked out clients and writes

**Found by** independent model testers of the protocols and of overload. About 240 idle TLS connections made a node reset all new ones. A third of a pool of 600 was closed during 20 kB writes. Idle connections at the limit stopped every write of the Go client.

**Cause.** TLS, HTTP and RESP each had an admission rule, and that of TLS refused before HTTP could evict. crypto/tls never shrinks its input buffer, and a failure to charge its growth ended the connection. The headroom that a write had to leave equalled the reserve for writes.

**Fix.** One `quota.ConnectionTable` admits the connections of both ports within 3/4 of the budget, and evicts unauthenticated and idle ones. Past the limit HTTP still answers health checks. The growth of a TLS buffer, seen in the size of its reads, is charged to the connection's slot. It never fails and takes nothing from requests; beyond a second limit of the budget's size it counts against new connections. Headroom is half of a class's reserve.

**Rejected.** A first version freed empty TLS buffers through three unexported fields of `tls.Conn`, which any Go release may change. crypto/tls has no public way to shrink them. Reserving the largest buffer at admission leaves about 200 of the documented 1,000 connections, or takes a fifth or more of a default node's store. Closing a connection that has grown makes its next write unknown. Counting all growth within the 3/4 made the pool of 600 lock out new clients for 30 s.

**Test.** `connection_limit_test.go` in `frontend`, and `TestSilenceInTheKernelQueueCounts`. With the old headroom, two of the former fail. The testers' six reproductions showed the bugs on the old code, and pass.

**Cost.** The limit on plain RESP connections is lower: 5,175 against 5,683 in one reproduction. At the limit, a RESP connection that was idle for 30 s can be closed. New connections can take the budget past its limit while requests hold it. TLS buffers use heap that the memory plan does not set aside for them: the budget's size, or up to 64 KiB per connection of a pool that is admitted first and sends large records later. The effect on speed was not measured. [A later fix](tls-buffers-locked-out-clients.md) reserves the largest buffer at admission.

**A flaky test.** `TestSilentConnectionsDoNotKeepAClientOut` failed once under load, because the older of two silent handshakes stayed open. The client had got in. By reading, each handshake's count starts at its wait in the kernel's queue,
so the younger can reach 2 s first, and one free slot is enough. No order is promised, so the test was wrong. It now has one slot, and requires that both are closed. The first form [was restored later](silent-handshake-order.md), with a fix.
