# HTTP pipelines made an idle node refuse requests

**Found by** an independent model tester. 20 connections, 80 ms from the origin, repeated pipelines of 8 `PUT`s. At 15% of a core, about two thirds got 503.

**Cause.** HTTP runs a connection's requests one at a time, and the wait behind earlier ones counted as queue delay.

**Fix.** That delay starts no earlier than the end of the previous response.

**Test.** `TestWaitBehindEarlierRequestsIsNoOverload` fails without the fix.

**Cost.** One more clock reading for each request.
