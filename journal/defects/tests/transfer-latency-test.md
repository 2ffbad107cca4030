# A weakened test no longer showed that transfers yield to reads

- **Found by** an independent model reviewer of the tests' history.
- **Symptom.** `TestTransferYieldsOnlyToTheNodesOwnDelay` once required 10 MiB/s for sending and 24 MiB/s for receiving, 500 ms after a delay of 20 ms began. With those bounds restored it failed, because the rates [fall only to 37 and 406 MiB/s](../../decisions/spare-capacity.md).
- **Cause.** The rate controller had been replaced by one that falls in proportion to the delay, however long that lasts.
- **Fix.** After 400 ms in which every sample exceeds 1.5 times the target, the rates restart at 8 and 16 MiB/s. The figures of the queue model in `internal/flow` are unchanged, with stalls too.
- **Failed attempt.** A third less in each late sample, from the eighth. It missed the receive bound, and left the model at 2.4 of 4 MiB/s.
- **Tests.** That test, with its first bounds. `TestTransferKeepsReadLatencyBounded` runs a real transfer through a link that reads share, whose capacity falls from 16 to 4 MiB/s. It allows a read 250 ms, and 50 ms from 2 s later, and fails if the donor ignores the delay.
- **Related.** `TestPrefetchReadsNoCompletedRequest` now covers the earlier data race in a fill's prefetch, and fails without that fix.
- **Cost.** A node that something else delays for 400 ms warms more slowly. The large runs were not repeated.
