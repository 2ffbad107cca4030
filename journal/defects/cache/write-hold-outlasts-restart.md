# The hold outlasted the origin's restart

- **Found by** an independent model tester of the gateway.
- **Symptom.** Writes were refused for 5 s, or a gateway held none.
- **Cause.** Short deadlines could not be trials, an expired trial had no successor, and a hold needed a pending write.
- **Fix.** Any write with half of its time left can be a trial, any accepted write ends the hold, and the hold depends only on time.
- **Tests.** `TestShortTimeoutEndsTheHold`, `TestExpiredTrialDoesNotExtendTheHold`, `TestHoldNeedsNoPendingWrite`.
- **Cost.** None measured.
