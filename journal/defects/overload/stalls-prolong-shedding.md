# Stalls prolonged shedding after a spike

- **Found by** a model developer of the shedder, whose test then stopped at the last stall that passed.
- **Symptom.** A process that stalled for 195 to 250 ms after each 60 ms of work shed for up to 3.5 s after a spike.
- **Cause.** A trace showed no self-sustaining state, but a slow rise: the accepted rate rose by one step per period, and a stall made a period seven times longer.
- **Fix.** The rise is proportional to the period's length, up to 250 ms. The fall stays one step, so that one stall costs little.
- **Tests.** `TestStallsDoNotSustainAnOverload` now runs every stall from 30 to 250 ms in steps of 5. Twelve of them failed without the fix.
- **Cost.** None seen: `TestIntakeKeepsGoodputAndDelayUnderOverload` is unchanged.
