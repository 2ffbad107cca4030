# A standby was shown as promotable before it had the acknowledged writes

**Found by** an independent model tester, with a standby that returned over a slow link.

**Symptom.** Reads were refused while it caught up, and a failover to it lost an acknowledged write.

**Cause.** The primary calls a standby `streaming` once it has sent the backlog. After that was replaced by the standby's own reply, it still joined with up to a second of WAL missing, and by `standby restore` with any amount.

**Fix.** A host is first awaited, as `catching up`. It is `promotable` once it has flushed all that was served before. One step would not do: a distant standby never has the latest commit until commits wait for it.

A first form awaited it once it had the primary's position of a second before. A backlog from that second still refused 58 of 79 reads in the tester's script, so that position must now be from after the receiver's start.

**Tests.** `TestReturningStandbyIsAwaitedOnlyAfterItsBacklog`, `TestReturningStandbyIsPromotableOnlyOnceItHasWhatWasServed`, `TestRestoredStandbyThatLacksAWriteIsNotShownAsPromotable`.

**Cost.** `/v1/standbys` has one more state.
