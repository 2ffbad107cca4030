# One write during a slow origin read refuses the miss

**Found by** an independent model tester of the invalidation holds. With origin reads of 600 ms, 45% of the reads of an 8 kB key that was written every 300 to 500 ms were refused.
At 850 ms, so were all 55 `STRICT` reads.

**Cause.** A single invalidation is held for 250 ms. It then rejects the fill, and a second origin read does not fit in the request timeout.

**Open.** Extending every hold was run only as a mutant. It delays the partition's proof, and fails the simulation's released bound of 270 ms on 8 of 300 seeds. No other fix was tried.
`TestSlowFillSurvivesOneEarlyWrite` is the expected failure.
