# Suspected wrong answers that did not show

Independent model testers tried each on real processes. Those that showed have their own files.

| Suspicion | Attempt | Seen |
| --- | --- | --- |
| The RESP server's repeated `isBlocked()` checks race | Read; a fuzzer with split input, slow readers, `MULTI`, 1 MiB values, pauses and partitions, without TLS | It changes only in the connection's own turn. 67,000 values were right. |
| The slow read path uses a floor of another log | Read; two histories with repeated `create-log`, pauses and cuts | Requests, strict reads and the gateway check the log's ID. No violation. |
| A snapshot, acknowledgement or peer reply adds an entry after a discard's sweep | Read; histories with `TRUNCATE`, kills, restarts and transfers, which did not force each interleaving | All pass through `install`, which checks the floor. No violation. |
| A hot copy's refresh uses a key that `Done` has recycled | 660,000 hot-key reads, and a race build | True by reading, without a visible effect. It now uses the copy's own key. |
| A lone surrogate is stored as U+FFFD; `xml` loses a newline | Write-back of 18 columns | A lone surrogate is `ERR`. Only `xml` inside a composite with a time changed, and [that is fixed](../postgres/postgres-nested-times.md). |
| A paused cache node disappears | 14 histories with pauses, 5 million operations | It did not recur. |
| Go clients of both earlier releases fail at today's nodes or gateways | One and two shards; 90 s of faults | They work. The first release's gets the documented error from a sharded node. |
| An upgrade from the first release stalls with a new origin and old nodes | Both orders and both origins, under load, without partitions | No stall and no violation. |
| Slot names near 63 bytes are truncated | The longest that `check-config` accepts, 40 bytes | It works. |
| An idle fleet refuses legal bulk reads | Up to 80 MB over RESP, and 100 MB from the Go client | Cached values are answered. From 75 MB of misses, 6% to 44% are refused at first by the origin's limit in bytes. |
