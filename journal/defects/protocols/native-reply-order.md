# A gateway returned a lower version after a higher one on a Go client's connection

**Found by** a model tester, with one writer and eight readers of one key, half of them strict, and no fault. About 50 of 17,000 reads were below an earlier reply.

**Cause.** The native server sent completions as they came, and checked only hits against them. That needs a node that completes in version order, which `frontend.Node` does not promise. A gateway's older fill can end after a write's acknowledgement, a hit on a newer copy, or a later fill. RESP already reconciled its replies.

**The same mistake** was in two more places of the native server: a key that one lookup names twice, and a list's children, which are read before their bundle is queued. HTTP reads each key of a batch once, and has one request at a time. A sidecar uses the same servers. An answer from the Go client's near cache has no node, and is on no connection.

**Fix.** `frontend.Result.IsOvertaken` states the rule for both protocols, and they share the reconciliation of one lookup. A native connection watches the keys of its unfinished reads, and submits an overtaken read again. That replaces its table of the versions queued during a lookup. An overtaken child is left out of its bundle, so the client reads it.

Two rules keep a hot key from overtaking every attempt. A strict read is repeated as a plain one at its first answer's floor, since any later version is strict too. An acknowledgement waits for the repeated reads of its key that precede it.

**Rejected.** Comparing a fill's answer with the gateway's current floor: another dispatcher can complete between that check and the reply, and the keys of a slot share a floor. Keeping the higher reply's value, as RESP does: an acknowledgement has none, so the repeat is needed anyway.

**Tests.** `order_test.go` of the native server; each of its tests failed without the fix. The tester's load now has 0 of 16,745 reads out of order.

**Cost.** A map entry for each submitted read, and a map lookup for each hit of a connection that has one. An acknowledgement can wait for one read of its key.
