# A heap above its share took a node past `cache.memory`

- **Found by:** an independent model reviewer of the project's history, and reproduced by a model developer.
- **Symptom:** 600 connections read and wrote values of 2 kB to 1 MB for 40 s, on full nodes. Nodes of 60 MiB peaked at 57.9 to 63.9 MiB in four runs, and nodes of 128 MiB at 127.8. With 48 readers, the peak was 52.4 of 60.
- **Cause:** the largest users in a heap profile were the send and receive buffers of connections between roles. Each is bounded, but their sum is not. The heap limit follows the live heap, and nothing else gave way.
- **Fix, in part:** when the heap needs more than its share, the store returns that much memory to the operating system, up to a quarter of its own. With a shorter fill, the 128 MiB nodes peaked at 117.0, and the 60 MiB nodes at 59.1, in one run each.
- **Tests:** `TestPlanIsAskedToCoverTheLiveHeap` and `TestStoreGivesMemoryToTheHeapUpToAQuarter`. They call new functions, so they could not run before the change.
- **Failed attempts:** a cap on the heap limit frees nothing, and makes the collector run continuously; see [stalls.md](../../decisions/stalls.md).
- **Cost:** the store stays smaller until a restart, and existence filters that grow draw on the same quarter.
- **Second fix, in part:** the pool of idle socket buffers kept 8 MiB, half of a small node's working memory. The memory plan now sizes it, at 2 MiB there. Under 2,000 connections with values of up to 1 MB, the highest of twelve nodes of 60 MiB fell from 56.6 and 59.3 MiB to 50.5 and 49.9, in two runs each. `TestPoolRetainsNoMoreThanALowerLimit` covers it. Nodes below 512 MiB allocate large buffers more often.
- **What remained:** receive buffers took up to two frames for each connection. With 600 connections on one node of 60 MiB, in a region of 12 with values of 1 MB, it peaked at 72 MiB before the second fix, and at 70 and 76 after it. Those buffers held 12 to 20 MB. [They now share a budget](receive-buffers-of-many-peers.md).
- **Rejected then:** making readers wait for one shared budget. A peer that pauses within a frame would hold its part, and could stop the log's input. A fetch must instead say how many bytes its reply may have, which changes the protocol.
