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

## Known failures of similar systems

Each test is in the named package of `internal/`. The `cache` and `changelog` tests run on virtual time.

| Failure | Expected result here | Tests |
| --- | --- | --- |
| Lettuce: an invalidation overtook a read's reply, which stayed cached. | A fill is rejected if its key was overwritten, deleted or created meanwhile. | `cache.TestInvalidationThatOvertakesReplyRejectsIt`; scenario `late-fill` |
| Otter: an invalidation during a shared load gave a waiter an empty value. | Each of 1,000 waiters gets a written value with its version, or `RETRYAFTER`. | `cache.TestWaitersOfOverwrittenFillNeverGetNil` |
| groupcache: two peers forwarded a key to each other and waited forever. | Both reply within the timeout, and the key is readable once the maps agree. | `cache.TestNodesThatNameEachOtherAsOwnerBothReply` |
| Redis: writes overran a replica's buffer, so its resync restarted forever. | A transfer in which each partition outlasts the log's retention finishes, with bounded requests and no entry sent twice. | `cache.TestTransferSlowerThanRetentionDoesNotRestart` |
| Ristretto: keys with one hash returned each other's values. | Writing, invalidating or evicting a key leaves a colliding key's value and version. | `cache.TestCollidingKeysKeepTheirOwnEntries`, `cache.TestCollidingKeysKeepTheirOwnCopies`, `cache.TestCollidingKeysInChunkFence`, `store.FuzzStoreMatchesMap` |
| etcd: watch progress overtook events, and the fix left idle watches without progress. | A subscription that is 5 s behind proves nothing, and an idle one is proved after a restart. | `cache.TestThrottledSubscriptionIsNotFreshAndIdleOneIsProved`, `changelog.TestLiveFramesArePacedAndPrecedeHeads`, `changelog.TestIdleSubscriptionReportsProgress` |
| etcd: a watch at the compaction revision lost that revision's delete. | A consumer before, at or after the trim point gets every record or a gap error, also across a restart, and resumes unaided. | `changelog.TestGapBoundaryIsExact`, `cache.TestDeleteAtTrimPointIsNeverLost` |
| etcd: delayed heartbeat replies let a deposed leader confirm a stale read. | No head is below an acknowledged write, also with duplicated messages and while a member is replaced. | `changelog.TestResumedLeaderReturnsNoStaleHeadWithDuplicateMessages`, `changelog.TestRandomFaultsWithDuplicateMessages`; scenario `log-leader-pause` |
| etcd: a member that restarted from an old copy of its disk panicked. | It catches up unaided under the same leader, and until then votes for no log that lacks an entry it acknowledged. | `changelog.TestFollowerOnOldDiskCatchesUpUnderSameLeader`, `changelog.TestOldDiskDoesNotVoteForShortLog`; scenario `log-old-disk` |
