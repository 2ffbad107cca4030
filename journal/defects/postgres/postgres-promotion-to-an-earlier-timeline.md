# A standby that was promoted to an earlier timeline counted as a former primary

**Found by** an independent model tester, by asking when a primary of an earlier timeline is not a former one.

**Symptom.** The primary was on timeline 3, and reads were refused for a promotable host of `url` that was still on timeline 1. That host was promoted and took a write. The refusal then ended, and a node served the replaced price as fresh.

**Cause.** A promotion takes the next timeline that the server itself knows of, here 2. The origin released any host that replied as a primary of an earlier timeline than the followed one.
Patroni starts a timeline at each restart of a crashed leader, so a standby that is cut off can miss two.

**Fix.** Such a reply no longer releases a promotable host, unless its run is awaited at another address. Releasing all but the hosts that were seen in recovery after the primary's promotion was not built, because it misses a host that the origin could not reach.

**Cost.** After two failovers of which the origin followed only the second, the intermediate primary needs a withdrawal or must rejoin. That was already so if it was down.

**Remainder.** A host that has never replied is still released. The list never showed it as promotable, so the guarantees leave its promotion to the operator.

**Tests.** `TestStandbyThatIsPromotedToAnEarlierTimelineStaysAwaited` failed without the fix, with the price 1.00 instead of 7.00.
`TestHostLeavesOnlyForAPrimaryOfALaterTimelineThanItStreamed` had expected the release in one case. It now expects none there, and repeats each case for a host that is the followed primary.
