# A shared read outlasted the bound of a restarting shard

- **Found by** a model developer, in [runs of `shard-death`](../overload/overload-at-fixed-rates.md).
- **Symptom.** While a shard restarted, RESP reads of the live shard were up to a second late. On one gateway, they took at most 9 ms on a connection that read only the live shard, and up to 547 ms on one that read both.
- **Cause.** RESP's reply order passed the delay on, but the delay itself broke a bound: reads of a shard without a ready node are refused at 200 ms. The router sends that deadline to the node, which answers with a timeout. The gateway took this for the first waiter's own timeout, and read the key again for every waiter that had joined later. That repeated until the request timeout, and only for hot keys.
- **Fix.** The router reports such a timeout as it reports its own at that deadline, as `no_route`.
- **Tests.** `TestTimeoutAtTheDeadlineOfAnUnreadyShardIsReportedAsNoRoute` failed without it. The shared connection's slowest read is now 205 ms. In `shard-death` at a tenth of its load, the live shard was 99.63% fresh before, and 99.98% and 100% after.
- **Cost.** A read that joins late is refused before it is 200 ms old. The Go client reports `RefusalNoRoute` there, where it reported either code.
- **Marked-stale replies.** A later waiter needed a request of its own, because only the node judged `max_stale`. With a shard's log down, that took up to 251 ms. A gateway has the same config file, and now judges it by the waiter's start;
  `TestReadThatSharesAMarkedStaleReplyEndsWithinTheBoundOfAnUnreadyShard` had 330 ms before. A reply from the second half of the fill's timeout is still not shared, because the waiter may yet get a fresh one.
- **Open.** A sidecar has no config file, and still repeats the read once. The limit would have to travel with the reply, which changes the protocol. Its test is an expected failure.
- **Rejected, not built.** A second request within the first's 200 ms would lose marked-stale replies [again](marked-stale-lost-at-deadline.md). Sharing no request while a shard is not ready would multiply its load as it recovers.
- **Inherent in RESP.** A write to the restarting shard took up to 0.95 s, and a miss of a ready shard can take as long. Later replies of their connection wait for them.
