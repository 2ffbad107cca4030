# A heap above its share took a node past `cache.memory`

- **Found by:** an independent model reviewer of the project's history, and reproduced by a model developer.
- **Symptom:** 600 connections read and wrote values of 2 kB to 1 MB for 40 s, on full nodes. Nodes of 60 MiB peaked at 57.9 to 63.9 MiB in four runs, and nodes of 128 MiB at 127.8. With 48 readers, the peak was 52.4 of 60.
- **Cause:** the largest users in a heap profile were the send and receive buffers of connections between roles. Each is bounded, but their sum is not. The heap limit follows the live heap, and nothing else gave way.
- **Fix, in part:** when the heap needs more than its share, the store returns that much memory to the operating system, up to a quarter of its own. With a shorter fill, the 128 MiB nodes peaked at 117.0, and the 60 MiB nodes at 59.1, in one run each.
- **Tests:** `TestPlanIsAskedToCoverTheLiveHeap` and `TestStoreGivesMemoryToTheHeapUpToAQuarter`. They call new functions, so they could not run before the change.
- **Failed attempts:** a cap on the heap limit frees nothing, and makes the collector run continuously; see [stalls.md](stalls.md).
- **Cost:** the store stays smaller until a restart, and existence filters that grow draw on the same quarter.
- **Still open:** at 60 MiB that quarter is about 1 MiB, so such a node can still exceed its limit, and a gateway has no store. A full fix needs one byte budget for all connections between roles. `TestLimitHasUpperBound` is an expected failure.
