# rueidis returned the text of a refusal as a value

**Found by** an independent model tester, without any fault. 100 clients repeated an `MGET` of 20 values of 200 kB on a default node. About a fifth of the successful calls had `RETRYAFTER 250 ...` as a key's value.

**Cause.** A reply that exceeds the connection's memory begins before all its values are held, and the rest are read again. A refusal of such a read became an element of the array. Redis never sends that for `MGET`, so the library does not look for it.

**Fix.** The reply stays incomplete, and the connection closes once its other started commands have ended. `LS.MGET` and the elements of `EXEC` keep their errors, which clients expect there.

**Rejected, not built.** A null element says that the key is absent. A longer wait for memory breaks the request timeout, and does not cover a refusal by the node.

**Tests.** `TestRefusalIsNeverAnElementOfMGET` fails without the fix. `TestRefusalIsAnElementWhereClientsExpectErrors` covers the other arrays. An earlier test required the error element, and now requires the close.

**Cost.** Such a client reconnects, and loses the replies behind the `MGET`, so the writes among them are unknown.
