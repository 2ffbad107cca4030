# SET, GET pipelines were refused as overload

**Found by** an independent model tester of the protocols. Far from the origin, an idle node refused 81% of such pipelines' commands, and 97% of another region's hits.

**Cause.** A command that waited for an earlier one on its key was submitted with its time of arrival, and the node took that wait for queue delay. An HTTP read that had waited for memory did the same.

**Fix.** Such a request has a `ReadyAt`, from which its queue delay counts. Its timeout still starts at its arrival.

**Tests.** `TestWaitForAnEarlierCommandIsNoQueueDelay` and `TestOnlyTheWaitSinceARequestWasReadyIsQueueDelay`, which fail without the fix.

**Cost.** 8 bytes per request.
