# A replaying node made healthy regions refuse keys

**Found by** an independent model tester of histories.

**Symptom.** For 5 s after a node's pause of 90 s, reads in other regions timed out if that node held the key at a replaced version.

**Cause.** It answered lookups of its unproved entries as busy, which never leads to the origin, however far behind it was.

**Failed.** It answered as a restoring owner does, so that the wait ended once a warm, proved owner lacked the key. The tester's script then passed. But a key that only a lagging owner held, unreplaced,
also went to the origin. That breaks the released rule that a busy owner causes no origin read, and `TestBusyPeerDoesNotCauseOriginRead` failed, so the change was dropped.

**Open.** To tell the two cases apart, the busy reply would have to carry the entry's position. That was not built. `TestWarmRegionDoesNotWaitForAnOwnerThatIsBehindTheLog` is the expected failure.
