# Forwarded reads, hot copies and the Go client's CPU time

Unless stated, figures are medians of three 1-2 s runs on a shared 32-core machine whose speed varied by up to a factor of 2. Compare only within a row.

## Forwarded and peer reads

The target is 300,000 keys/s per core and 20 keys per message. The roofline of the asking node is about 1 µs per key: four frames to code, a failed
lookup, a fence, two copies of the value and their socket bytes. A peer read adds a store insertion, about 0.5 µs with its page faults.
The first profile was flat: fourteen allocations and two Go map entries per key.

| Change | Forwarded, thousand keys per CPU-second | Peer reads | Kept |
| --- | --- | --- | --- |
| Specialized native frames, paced completions (1b7abb4) | 221 to 300 | 132 to 202 | Yes. The runs were minutes apart. |
| One allocation per fill, own tables (f3afd19) | 300 to 338 | 202 to 250 | Yes. The same caveat. |
| Reused `Fetch` and `FetchReply` (684f15a) | 263, 248 to 287, 268 | 166, 157 to 182, 172 | Yes |
| A free list of fills | 287, 268 to 295, 285 | 182, 172 to 177, 170 | No, and never committed: too little for the risk of a late reply that meets a reused fill. |
| Raw system calls (b75a02b), quiet machine | 313-336 to 355-379 | 212-277 to 248-283 | Yes; see `load-per-core.md` |
| Batches within a region (3372b2e) | 251 to 309 | | Yes |
| Prefetching 16 replies' fills (8872661), quiet machine | 333, 306, 365 to 361, 325, 390 | 254, 246, 263 to 267, 262, 281 | Yes. On the shared machine the gain was inside the noise. |

Peer reads miss the target by 6-13% on a quiet machine. Of the asking node's busy time, store insertion was 10%, the emulated network and unattributed
samples 7%, and the 10 ms tick over all fills in flight 7%; most of the rest is cache misses on fills that are a round trip old. Skipping young fills in the
tick would delay retries, and was not built.

### When to hold a batch back

The first benchmark sent 24 keys at a time to one owner, so it met "20 keys per message" with no batching at all. With one item at a time, 15,000 keys/s took 7,540 socket
writes per second, at 3.7 keys per message.

| Rule | Verdict |
| --- | --- |
| Wait only while a request is in flight | The client's old rule. A round trip of 0.1 ms collects nothing: 13-19 µs per single key. |
| Always wait 3 ms | Not built. Eight callers in a loop would get 2,700 calls/s. |
| A budget of early writes | Built and not measured. Any budget is too small for a loop or too large for a one-core node. |
| Send when as many requests wait as at the recent peak | Chosen (`internal/batching`), for the client and for forwards: 773 writes/s and 37 keys per message. |

A fixed pool of callers reaches its peak as soon as all have called. Independent arrivals raise the peak until the interval limits it. The wrong guess was
that they always do: evenly spaced arrivals on virtual time stayed at a peak of 2 forever. A trial period once a second, in which nothing is sent early, breaks that
fixed point, and costs a fast sequential caller 1%.

In a region of 130 nodes, 15,000 keys/s is about one item per link in 25 ms, so no tolerable delay gives 20 keys. Such a region needs clients that route to owners.

## The Go client

With rueidis as the peer, socket writes decide the result. rueidis is compared with its defaults and with `MaxFlushDelay`, its own way to batch.

| CPU per key on one node, µs, with the load generator's 1.4-1.9 or 0.2 | Single keys | Pages |
| --- | ---: | ---: |
| Before: Go client, rueidis, rueidis with a delay | 13.1, 14.8, 5.8 | 2.70, 2.42, 0.90 |
| After 1b7abb4 | 5.1, 14.0, 4.8 | 0.97, 2.19, 0.92 |

That commit has the peak rule, a ring in place of the map of requests, pooled calls, the ticker in place of a timer per call, and values in shared 4 KiB allocations. Their gains
were not separated. The median latency at these rates rose from 0.4-0.5 ms to 2-3 ms. The profile is now flat: system calls 22%, allocation 10%, and stack growth in new goroutines 8%.

## Why hot copies lapsed

In `hot-key` the local share moved between 97% and 100% without a fault. The copy table, its refresh and the client's detector all looked right. Removing the
scenario's 300 RESP commands per second settled it: the hot key's local share went from 97.62% to 100%.

Those commands read the latest written key, often the hot one, with `STRICT` on any node. The reply's later version removed the node's copy. A new copy needed 32 counted
reads, and reads that a copy answers are not counted, so the count had decayed to 0. A write through a node had the same effect.

Now a removed copy marks its key as hot, and a later version with fresh evidence replaces the copy (78e536c). That is safe because a copy is always the highest version that
its node has seen. The scenario's last 5 s are 100% local, against a decline of 1.12 points before.
