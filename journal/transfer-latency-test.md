# A weakened test no longer showed that transfers yield to reads

- **Found by** an independent model reviewer of the tests' history.
- **Symptom.** `TestTransferYieldsOnlyToTheNodesOwnDelay` once required the minimum rates 500 ms after a delay began. It now allows 4 s and 15 s.
- **Cause.** The rate controller was replaced by one that falls in proportion to the delay, as the documents state. That test adds a delay which no rate can shorten, so it says nothing about reads.
- **Fix.** No change of the product. `TestTransferKeepsReadLatencyBounded` runs a real transfer through a link that reads share, whose capacity falls from 16 to 4 MiB/s. The slowest read took 130 ms, and 21 ms from 2 s later; the bounds are 250 ms and 50 ms. It fails if the donor ignores the delay.
- **Related.** `TestPrefetchReadsNoCompletedRequest` now covers the earlier data race in a fill's prefetch, and fails without that fix.
- **Cost.** None.
