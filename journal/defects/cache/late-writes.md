# An unknown write overtook a later one

- **Found by** an independent model tester of recorded faults.
- **Symptom.** A write in a paused gateway's socket landed after 30 s.
- **Cause.** Writes had no deadline after they were sent, and a timeout began only when the socket was read.
- **Fix.** Pongs carry the origin's clock, and each write its deadline in that clock. A connection's writes are refused until the deadline of its unknown one.
  After a pause longer than the request timeout, a server refuses writes for one more. The socket's own timestamp was rejected, because it dates the newest byte.
  See also [postgres-earlier-writer.md](../postgres/postgres-earlier-writer.md).
- **Relayed writes** were left out: see [late-relayed-writes.md](late-relayed-writes.md).
- **Trial.** With the added pings, seed 27 of `TestScanSeeds` missed its deadline for a scan. [The deadline was wrong](../tests/scan-deadline-ignored-budget.md).
- **Tests.** `TestWriteThatArrivesAfterItsDeadlineIsNotApplied`, `TestWriteThatMayHaveWaitedThroughAPauseIsRefused`, `TestSessionWaitsForTheDeadlineOfItsUnknownWrite`.
- **Cost.** Version 3 of the messages between roles, a ping per node and second, a round trip per connection to the origin, and those refusals.
