# Expired writes filled the link to the origin

- **Found by** an independent model tester of limits.
- **Symptom.** At twice the capacity of a gateway's or node's link to the origin, no write of any size was acknowledged. They ended as unknown, for 7 to 9 s longer than the surge.
- **Cause.** Up to 30 MiB of writes could wait for the socket, whatever its rate. An expired write stayed there, so the link carried only writes that the origin rejected as late.
- **Fix.** The mirror of [the windows for replies](large-replies-outlasted-their-burst.md). Once a ping has queued for a quarter of the timeout, the bytes that the origin has not acknowledged are limited to
  what it has acknowledged in about half of a timeout, and at least 256 KiB. The excess is refused, unsent. A burst can enter before a ping shows it, so a connection with more than a timeout of expired writes is replaced.
- **Failed.** Writes that were held during that redial did not count at first. At ten times the capacity they refilled the link each time, and 42% of it was used.
- **A fault of the first fix,** found by an independent model tester: each refusal prolonged the congestion, so after one pause of the origin, values over 128 KiB were refused for as long as small writes overlapped.
  Only a late ping prolongs it now. `TestRefusalsDoNotSustainACongestion` failed before.
  The same tester found that the window of a dead link also refused the writes that a gateway would relay: `TestWritesOnADeadLinkDoNotBlockTheRelay`.
- **Rejected.** The age of the oldest pending write as the signal, because it also grows during a slow commit or an election. Holding the excess instead of refusing it, which would add a state to the rules of order for a restart.
- **Tests.** `TestWritesAboveTheLinksCapacityAreAcknowledgedAtIt` and `TestExpiredWritesDoNotOutlastTheirBurst`. `TestBurstThatTheLinkCarriesInTimeIsAcknowledged` guards the other side.
- **Cost.** 24 bytes per pending write. In an overload, an acknowledged write takes about half of the timeout.
