# Go clients stayed on a cut-off region's gateway

**Found by** a model tester, who blocked the routes between one region's processes and the others'. Up to 40 of 40 clients failed every read for as long as the cut lasted, although they reached ready gateways elsewhere.

**Cause.** A client learns the other regions' gateways from its local gateway's directory. A cut-off gateway forgets them about when it ceases to be ready, so the client had none to dial. It asked nobody else for a minute, and then a random node every 10 s, which could be a cut-off one. A client that started during the cut had the same fault.

**Fix.** A client that needs a remote gateway and whose directory lists none asks a random node of another region, and `Addrs`. The interval starts at 1 s and doubles to 10 s. A ready node's answer moves the client to the nodes only after the documented minute, and only if it has led to no gateway.

**Rejected.** Keeping the last remote gateways that a directory listed. It needs no query, but does nothing for a client that starts during the cut.

**Tests.** `cut_off_region_test.go` of the client. Three of its four tests failed without the fix; the fourth covers a fleet without remote gateways.

**Cost.** In a fleet of several regions with gateways in only one, each client dials one node and its `Addrs` at those intervals while no gateway is ready. An outage of the log adds no dial elsewhere, because the directory then still lists every region.
