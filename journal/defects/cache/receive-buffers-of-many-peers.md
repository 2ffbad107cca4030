# The buffers of many peers took a node past `cache.memory`

- **Found by:** a model developer, after [two partial fixes](heap-above-its-share.md).
- **Symptom:** 600 connections read and wrote values of 1 MB through one node of 60 MiB, in a region of 12. It peaked at 74.5 MiB, with 22 MiB of socket buffers.
- **Cause:** each connection held up to two large frames, and nothing bounded their sum. The heap limit followed without a cap.
- **Fix:** a frame over 64 KiB from a node or admission first reserves its buffer in one budget. The same load peaked at 46.7 and 47.4 MiB.
  - The earlier objection was that a peer which pauses within a frame could stop the log's input. The log's few connections are outside the budget, and a frame that is incomplete after 10 ms leaves it.
  - The buffer ends with its frame, so no reader holds memory while it waits for more.
  - The heap limit stops 10 MiB above its share, which fits in the third of the executable's reserve that a test keeps free.
- **The same mistake elsewhere:** a donor bounded its unsent chunks for each recipient. For 39 that read nothing, it held 20 MB. They now share 2 to 16 MiB.
- **Failed attempt:** a frame first kept its reservation until its last byte, unless its peer stopped for 500 ms. An independent model tester limited the link from another region to 4 MB/s. Its frames held the whole budget, healthy links read no pongs, and the node refused half the prices that a local peer had cached. That case now answers 100%, as `TestSlowPeersDoNotStallAHealthyLink` requires.
- **Still open:** each slow peer can hold one frame beyond the budget; `TestFramesOfSlowPeersStayWithinTheBudget` is an expected failure. A receiver can only wait, which was that regression, or disconnect, which sends a congested region's reads to the origin. A full bound needs a fetch that states the largest reply which it accepts. That was not built.
- **Tests:** `receive_budget_test.go`, `TestUnsentChunksOfAllRecipientsShareOneLimit`, and `TestLimitStopsAtItsCap`. No limit can both stay within the share and follow any live heap, and the cap does neither fully: `TestLimitHasUpperBound` and `TestLiveHeapAboveTheCapHasHeadroom` keep those two demands as expected failures.
- **Cost:** eight such connections to a node of 256 MiB completed 21,553 requests in 30 s instead of 22,979, in one run each. The overloaded node of 60 MiB refused most requests either way, and answered 79 to 322 in four runs of both versions, instead of 475.
  Small replies wait behind a large one of their connection. A live heap that reaches the cap is collected continuously, on up to half of the processor time.
- **Not bounded in sum:** buffers of up to 64 KiB for each connection, for which `cache.initial_nodes` reserves an estimate, and a gateway's one incomplete frame for each node, which was [bounded later](../routing/gateway-incomplete-replies.md). Under the same load, a gateway of 96 MiB peaked at 82.6 MiB with 12 nodes, and 81.8 with 30.
