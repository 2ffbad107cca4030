# A replaying node made healthy regions refuse keys

**Found by** an independent model tester of histories.

**Symptom.** For 5 s after a node's pause of 90 s, reads in other regions timed out if that node held the key at a replaced version.

**Cause.** It answered lookups of its unproved entries as busy, which never leads to the origin, however far behind it was.

**Failed.** It answered as a restoring owner does, so that the wait ended once a warm, proved owner lacked the key. The tester's script then passed. But a key that only a lagging owner held, unreplaced,
also went to the origin. That breaks the released rule that a busy owner causes no origin read, and `TestBusyPeerDoesNotCauseOriginRead` failed, so the change was dropped.

**Fix.** The busy reply carries the version of the unproved entry, in fields that a released node ignores. An asking owner that holds a later invalidation counts it as a miss.
`TestWarmRegionDoesNotWaitForAnOwnerThatIsBehindTheLog` is now an ordinary test.

**An owner that never held the key.** An invalidation creates no entry, so such an owner could not tell a replaced version from a current one. Each worker now keeps the versions of recent invalidations in a direct-mapped table,
of 16 bytes per key and a thirty-second of the node's working memory in all: 65,536 keys at 256 MiB. `TestRegionWithoutTheKeyDoesNotWaitForAnOwnerThatIsBehindTheLog` was the expected failure.
It costs one store to that table per invalidation. Entries in the store were rejected, because they would evict unread values. So was a table that never forgets, and so reads some current keys from the origin.

**Open.** The asking owner still waits if it started after the invalidation, or if a later one has taken the slot. Ending that wait means giving up the released rule.
