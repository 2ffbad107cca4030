# Version fencing, request coalescing and fill leases

Read before the design was turned into code: excerpts of *Scaling Memcache at Facebook* (NSDI 2013) and
secondary summaries of its leases, secondary summaries of Meta's *Cache made consistent* (Polaris), and the
documentation of Go's `singleflight`. The papers were not read in full.

## What each contributes

| Mechanism | Problem that it solves | What it leaves open | In Lodestar |
| --- | --- | --- | --- |
| Version fencing (TAO) | A slow fill overwrites a newer value. Comparing versions orders the two. | The newer version can be evicted before the slow fill lands, and then there is nothing to compare with. | The version lives in the fill's own fence, which eviction cannot touch. A per-partition floor covers everything learned before the fill started. |
| Request coalescing (`singleflight`) | N concurrent misses cost N reads. | It works in one process only. A caller that joins late gets a result that was read before it asked. The load is tied to the first caller. | One fill per key per node, owned by the node. Each waiter is judged by its own start time and its own required index. |
| Fill leases (memcache) | One client per key may fill, and a delete revokes its token. | A holder that dies blocks the key until its token expires. Nothing bounds the total load. Each cluster has its own leases. | Admission holds the lease and does the read itself, for all regions, so no requester can block it. Permits bound the total. |
| Cold cluster warm-up (memcache) | An empty cluster fills from a warm one. | Its fence is a 2 s hold-off, which is a guess about delay. | Peer values and transfer chunks carry log offsets and pass the same fence as origin reads. |

None of these bounds staleness when invalidations stop arriving. That needs the log's linearizable head
(`freshness.Tracker`): silence then ends in a refusal, not in an old price.

## Why the log carries values

With plain invalidations, each write to a key that is then read costs one origin read, even with perfect
coalescing. For a key with read rate r and write rate w, that is r·w/(r+w) refills per second. Reads and writes
share one popularity distribution here, so the sum over all keys is R·W/(R+W), whatever the skew:

| Fleet | R | W | Refills/s | Budget |
| --- | --- | --- | --- | --- |
| Reference | 6,000,000 | 150,000 | 146,000 | 40,000 |
| Baseline scenario | 180,000 | 4,500 | 4,390 | 1,200 |

Coalescing over the duration of a fill lowers this for the hottest keys only. Both fleets are over budget
in steady state, before any fault. With the value in the record, a write costs no origin read. The price is log
bandwidth: about 130 bytes per record instead of about 25. Values above the inline limit still use plain
invalidations, so both kinds are handled everywhere. `baseline.md` has both cases measured.
