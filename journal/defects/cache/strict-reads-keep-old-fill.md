# Overlapping STRICT reads kept reading the origin

- **Found by** an independent model tester of the cache node.
- **Symptom.** After a gap, overlapping `STRICT` reads of one unchanged key cost an origin read per round trip.
- **Cause.** A fill of an earlier epoch stores nothing, and a fill that always has a waiter never ends.
- **Fix.** A fill registers its fence again, at the current floor and epoch, when it sends a fetch in a later epoch. That also covers a change of owner and a trimmed log.
- **Test.** `TestOverlappingStrictReadsStopReadingOriginAfterDiscard` in `internal/cache`.
- **Cost.** None.
