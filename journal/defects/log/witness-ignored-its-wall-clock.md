# A witness confirmed a stop after a pause that only its wall clock counted

- **Found by:** a model developer who compared the witness's assumption with [that of the cache nodes](../cache/pause-counted-by-the-wall-clock.md).
- **Symptom:** on virtual time, a witness whose wall clock had advanced by 5.5 minutes still confirmed the stop. It may have been replaced by then, and forms a second quorum with a restored copy of the stopped replica.
- **Cause:** the stop expired by the monotonic clock alone.
- **Fix:** a forward step of the wall clock ends it too.
- **Test:** `TestWitnessConfirmsNoStopFromBeforeAStepOfItsWallClock`, with a mutant.
- **Cost:** after a step of over 25 ms during a restart with one voter down, the log waits for that voter. [The rest of the assumption is necessary](../../decisions/impossible-guarantees.md#a-witness-whose-clocks-both-stop).
