# Versions fell after two runs of create-log within the clocks' skew

**Found by** an independent model reviewer of the guarantees, who read the code.

**Symptom.** With PostgreSQL's clock 20 s fast under libfaketime: `create-log`, a correction of that clock, erasure of the records, and `create-log` again.
A key's version fell from 6303104750358407 to 6303104732590155. With a right clock it rose.

**Cause.** The start came from the later of the two clocks, so the log was ahead of the true time by the accepted skew. With the records kept, a second run just after the skew had passed advanced by almost nothing.

**Fix.** `create-log` waits for the clocks' difference before it records the start. If either clock is right, no log is then ahead of the true time. The same steps on real processes now give rising versions.

**Tests.** `TestVersionsRiseAboveALogFromAFastClock`, which failed with and without records. `TestStartRisesAfterBothClocksWereAhead` covers the rule that an accepted skew no longer reaches.

**Elsewhere.** No other version comes from a wall clock.

**Cost.** `create-log` takes up to 30 s longer while the clocks differ.
