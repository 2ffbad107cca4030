# A node's return caused refusals that its absence did not

**Found by** independent model testers of the workers and of recorded histories.

## A replay in the only region

After 480 MB of missed writes, 77 to 98 of about 140 reads timed out during a restarted node's replay. `shouldAwaitRestore` limited the wait to a quarter of the timeout only while the snapshot was loading.
It now does so for the replay too, and the script had no late reply in 304 reads. The cost is origin reads, within the budget, for as long as the replay lasts.

`TestOnlyRegionAnswersFromTheOriginDuringASlowReplay` was the expected failure. `TestRestartReplaysLogOverSnapshot` had required the refusal, to show that a replaying entry is hidden. It now shows that with
an origin that refuses, and, with all of its earlier conditions, in a fleet of two regions whose other owner is dead.

**Unchanged:** a visible entry without a proof is never read from the origin. A survivor that replays for gained partitions, or a paused node of the only region, thus still makes its resident keys wait.

## A pause inside a handshake

A paused node's kernel accepts a redial, and the peer took the handshake, up to 3 s, for the round trip. It then forwarded reads with a timeout of 0, and 1 to 12 were refused at each resumption.

A handshake now counts as at most 500 ms. A forward's timeout subtracts only a round trip that is no stall, and ends with the fill's stall deadline, after which the owner's refusal is bypassed.
The script had no refusal in 5 pauses. The tests are `TestHandshakeDelayedByAPauseIsNoRoundTrip` and `TestResumedOwnerFailsNoReadOfOtherNodes`, which also has a request timeout of 400 ms.

**Failed.** Limiting a redial's sample to the earlier round trip plus 50 ms, and then only bounding the subtracted round trip, each failed one of the 60 cases of `TestStarvedOwnerFailsNoReadOfOtherNodes`.
Both gave a starved owner nearly the whole timeout. In the case that was traced, it then reported an overload, and reads do not move away from an overloaded owner.
