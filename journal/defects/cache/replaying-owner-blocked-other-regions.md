# A replaying node made healthy regions refuse keys

**Found by** an independent model tester of histories.

**Symptom.** For 5 s after a node's pause of 90 s, reads in other regions timed out if that node held the key at a replaced version.

**Cause.** It answered lookups of its unproved entries as busy, which never leads to the origin, however far behind it was.

**Failed.** It answered as a restoring owner does, so that the wait ended once a warm, proved owner lacked the key. The tester's script then passed. But a key that only a lagging owner held, unreplaced,
also went to the origin. That breaks the released rule that a busy owner causes no origin read, and `TestBusyPeerDoesNotCauseOriginRead` failed, so the change was dropped.

**Fix.** The busy reply carries the version of the unproved entry, in fields that a released node ignores. An asking owner that holds a later invalidation counts it as a miss.
`TestWarmRegionDoesNotWaitForAnOwnerThatIsBehindTheLog` is now an ordinary test.

**Open.** An invalidation creates no entry, so an owner that never held the key cannot tell a replaced version from a current one, and neither can the replaying node.
Ending that wait means giving up the released rule. `TestRegionWithoutTheKeyDoesNotWaitForAnOwnerThatIsBehindTheLog` is the expected failure.
