# The origin left the current primary for the one that it had replaced

**Found by** an independent model tester, by reversing the order in which the origin meets the two servers of [the previous defect](postgres-promotion-to-an-earlier-timeline.md).

**Symptom.** One promotable host reached timeline 3 and stopped. The other was promoted from timeline 1 to 2 and took a write. The origin followed that one, and refused reads for the missing first.
The origin was then cut off from it, and the first restarted. A `STRICT` read returned the replaced price, and a write was acknowledged that the current primary lacked. Both servers were shown as promotable when they were promoted.

**Cause.** A host left the set as soon as the origin followed it, although no marker had counted on it. A later timeline then passed for its successor, with no host left to await.

**Fix.** When the origin follows another run, the former one's hosts become promotable again if they had been standbys and a promotable host has not streamed that timeline. A restart of the same server is released by its first listing.
Keeping the role until a marker counts was not built, because every ordinary failover would pass through that state, and `standby list` would show a primary as promotable.

**Cost.** If a new primary fails before the origin has seen every promotable standby stream from it, reads wait until it rejoins or is withdrawn. That takes three hosts.

**A second release.** Two restored hosts without a recorded run counted as addresses of one server, so either could leave without a withdrawal. That was shown on the set alone, not on servers.

**Tests.** `TestFollowedPrimaryStaysAwaitedIfAnotherHostNeverStreamedFromIt`, `TestFormerPrimaryIsAwaitedOnlyIfAPromotableHostLacksItsTimeline` and `TestHostsWithoutARecordedRunAreNotOneServer` failed without the fix.
