# A fill in flight survived a discard

- **Found by** an independent model tester of the cache node.
- **Symptom.** A read that was sent after the node had applied a `TRUNCATE` joined an earlier fill, and got the removed row.
- **Cause.** A discard changed the partition's epoch, which kept the fill's value out of the store but not from its waiters or the hot copies. A late write acknowledgement took the same path.
- **Fix.** That of [discarded-rows-return-after-restart.md](discarded-rows-return-after-restart.md). The rejection also raises the fill's fence, so its next fetch requires an index past the discard.
- **Related.** A `STRICT` read whose floor was of a log that was replaced during its wait compared indexes of two logs, and timed out. It is now refused at once.
- **Tests.** `TestDiscardRejectsFillInFlight`, `TestDiscardRejectsLateAcknowledgement` and `TestStrictReadWithFloorOfReplacedLogIsRefused` in `internal/cache`. The simulation truncates families; without the fix, `TestDiscardSeeds` fails at its fourth seed.
- **Cost.** Such a fill fetches once more.
