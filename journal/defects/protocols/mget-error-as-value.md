# rueidis returned the text of a refusal as a value

**Found by** an independent model tester, without any fault. 100 clients repeated an `MGET` of 20 values of 200 kB on a default node. About a fifth of the successful calls had `RETRYAFTER 250 ...` as a key's value.

**Cause.** A reply that exceeds the connection's memory begins before all its values are held, and the rest are read again. A refusal of such a read became an element of the array. Redis never sends that for `MGET`, so the library does not look for it.

**Fix.** The reply stays incomplete, and the connection closes once its other started commands have ended. `LS.MGET` and the elements of `EXEC` keep their errors, which clients expect there.

**Rejected, not built.** A null element says that the key is absent. A longer wait for memory breaks the request timeout, and does not cover a refusal by the node.

**Tests.** `TestRefusalIsNeverAnElementOfMGET` fails without the fix. `TestRefusalIsAnElementWhereClientsExpectErrors` covers the other arrays. An earlier test required the error element, and now requires the close.

**Cost.** Such a client reconnects, and loses the replies behind the `MGET`, so the writes among them are unknown.

## The close needed no fault

The tester's load then closed 338 connections in 8 s, because a reply released its memory after each value and had to compete for it again. Now it reserves enough for its largest dropped value before it begins, while a refusal can still replace it, and keeps that to its end. The same load closes none. `TestOtherClientsCannotTakeTheMemoryOfAReplyThatHasBegun` fails without that. A first version also kept the memory while the client had yet to read a value, which counted it twice and refused a bystander in `TestLargestReplyIsStreamed`.

**Cost.** More commands are refused whole. With 16 clients and 10 values of 1 MB, 172 and 239 succeeded in two runs, against 277 and 294 with the library's retries. With the tester's load, twice as many succeed.

**Open.** The connection still closes if the node refuses a second read, or if a value has grown and no memory is free. No fix exists for an unbounded reply: the array's length has been sent, and each possible element is a wrong answer. Holding the whole reply first takes up to 4 GiB, and retrying the read only moves the close to a later timeout. `TestRefusedSecondReadOfMGETKeepsTheConnection` is an expected failure.
