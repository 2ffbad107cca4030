# Replies to expired reads filled a connection

- **Found by** an independent model tester of overload.
- **Symptom.** A tenfold spike of 64 KiB reads took a gateway to 0% answered, for up to 12 s longer than the spike.
- **Cause.** A request is 20 bytes and its reply up to 1 MiB, so a connection's socket held seconds of work that nothing expired. Each new read waited behind it and timed out too.
- **Fix.** Each link of the router has a window of requests that the server may not have read: twice those that it read in the last round trip plus 50 ms. Requests wait for it
  in the router, which refuses them after half of the timeout and feeds the link's throttle. Until a link shows a backlog, the window is at least 16 MiB of replies, so a failover does not start slowly.
- **Tests.** `TestRepliesToExpiredReadsDoNotOutlastASpike` failed without it. `TestWindowRefusesNoBurstThatTheLinkCarriesInTime` guards the other side. The finder's script passes with 100% answered.
- **Failed.** A least window of 256 KiB held 2.6 s of 100-byte replies on a slow link, so under a backlog it is also at most one batch. The smoothed round trip includes the backlog, so the window uses the least one.
- **A fault of the first fix,** found by an independent model tester: after one large value, a burst of small misses on an idle fleet was partly refused. Only replies enlarged the window, and one slow miss counted
  as a backlog. Pongs now enlarge it too, and a backlog needs a reply with late requests behind it. That still split the burst over 20 ms, and its later parts timed out at the distant origin, so an idle link now also forgets the size of its replies. `TestLargeReplyDoesNotDelayLaterMisses` failed before.
- **Cost.** Under overload, answered reads take up to half of the timeout longer. A burst that needs more than that on its link is partly refused, where before it could use the whole timeout.
