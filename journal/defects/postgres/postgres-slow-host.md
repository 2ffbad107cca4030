# A slow host, or a name's new address, hid a promotion

**Found by** the model lead, by reading the guarantees.

**Symptom.** A listed standby was promoted beside a running primary, under three clients that wrote and three that read with `STRICT`. One run each, on real processes:

| The standby | Old `STRICT` reads | Lost writes | After the fix |
| --- | --- | --- | --- |
| Has a round trip of 0.4, 0.8 or 1.5 s | 9, 24, 162 | 8, 30, 183 | None |
| Its name moves from a silent address | 32 | 36 | None |
| Its name gains an address | 26 | 29 | None |

**Cause.** A host whose replies took over 250 ms was treated as a silent one, for which no request waits. A name's new addresses were found by a poll.

**Fix.** A request waits for an identity query that was sent after it, on the open connection or a new one. Only silence ends that wait: no byte for 500 ms plus twice
the host's recent round trip, 4.5 s at most. Any byte ends the silence. A request also waits for a resolution of the names that starts after it, and for the new addresses.

**Tests.** `TestPromotionOfASlowStandbyStopsProgressAtOnce` and `TestNewAddressOfANameStopsProgressAtOnce` fail if those waits are removed.
`TestRequestsWaitForASlowServerAndOnceForASilentOne` and `TestServerThatIsCutOffAgainDelaysRequestsBelowEvidenceTimeout` bound the waits.

**Cost.** Before, none of these failed a request. The status names a host whose last query took over 500 ms.

| A listed standby | Effect |
| --- | --- |
| Is 0 or 70 ms away, and is cut off | One wait of 550 or 740 ms instead of 510 or 520; no failure |
| Is cut off for 3 s of every 5 | Each later cut stalls requests for 1.5 s. 10% of writes failed, and no hit. |
| Has a round trip of 0.4 s | Writes and `STRICT` reads take 0.8 s. |
| Of 0.8 s | Most of them time out, and hits continue. |
| Of 1.5 s | 70% of hits are refused too. |

**A paused origin,** found by an independent model tester of this fix, took its own pause for the host's silence: 4 of 18 trials had old `STRICT` reads. The last part of each wait now starts only when the
end of the first is seen, and 0 of 30 trials had any. `TestPauseOfTheOriginEndsNoWait` failed before. The one wait for a host that is cut off grows by up to 100 ms.

**A slow sync,** found by the same tester, had that effect in 3 of 3 runs: the session ended only after the new timeline was saved. A reply whose check has not ended now keeps requests waiting, and 0 of 3 runs had an old read.
`TestReplyThatWaitsForTheLineageIsNoSilence` failed before.

**Consecutive stalls** of 3.5 s refused 43% to 77% of hits in 6 of that tester's 6 runs, against 3 of 5 runs before the fix. They look like a round trip of 3.5 s. Limiting the silence to 1.5 s was built and dropped:
56 to 202 writes were lost again at round trips of 2 to 3 s, and 44% and 61% of hits were still refused, because a login that stalls after its first byte counts as rejected. `TestConsecutiveStallsOfAServerFailNoProof` is the expected failure.

**Rejected.** Waiting for `connect_timeout` before any host counts as silent would refuse cached keys whenever a standby's machine fails; it was not built.
Waiting for every login was built. Without TLS or a password, writes took 480 ms instead of 120 beside a healthy standby 70 ms away, and 4 of 11 failed at 150 ms. That breaks ordinary deployments.

**Remaining.** Requests therefore still skip a login that takes over 100 ms. If a proxy moves such an address to a promoted server, and keeps the open connection to the earlier one, only the end of the next login shows that.
`TestMoveOfAnAddressWithSlowLoginsStopsProgress` is the expected failure. They likewise skip a resolver that takes over 250 ms, as it can for the name of a host that is gone.
A host that turns slow at once looks like one that was cut off, until its first late byte. A TCP handshake is no reply, because a proxy or a paused server's kernel completes it too.

## A silence from before the origin's pause

- **Found by** an independent model tester of these fixes: a silent standby returned and was promoted while the origin was paused, and the first `STRICT` reads after the pause were old.
- **Cause.** Only a reply ended the verdict of silence.
- **Fix.** A wait of 250 ms and two round trips repeats if no request has seen the silence for 500 ms. The verdicts on a slow login or resolver do not expire; they are the open case above.
- **Test.** `TestSilenceFromBeforeAPauseOfTheOriginExpires` failed without the fix. `TestRequestsWaitForASlowServerAndOnceForASilentOne` idled for 20 s between requests, which equals a pause; it now has requests meanwhile, and the same expected waits.
- **Failed.** The first form omitted the round trips, and an independent model tester got old reads beside a standby 150 ms away.
- **Cost.** Beside a host that is cut off, the first requests after such a pause wait that long. An origin that runs for less than that between its pauses can refuse everything.
- **Open.** With `connect_timeout=30`, the same tester got old reads for all 4 s that it observed: both connection attempts were in TCP's backoff, so the origin had not yet reached the host. That needs no pause, and lost 4 of 4 writes.
  `TestRequestChecksAHostWhileEarlierDialsHang` is the expected failure. No fix was built: a shorter dial would hide the distant hosts for which that timeout is raised.
- **Open.** A second pause of 650 ms can cover the repeated wait: old reads in 3 of 7 runs (`TestShortSecondPauseEndsNoWait`). With 200 ms between pauses of 600 ms, 86% of cached reads
  were refused, and none before this fix (`TestRequestsProceedBetweenRepeatedPauses`). Both are expected failures. Measuring the wait in the process's own running time should fix both, and was not built.
- **Review.** The tester found the changed test weaker, because it ignored the added requests' results. It now checks them.
