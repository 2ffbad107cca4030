# A transfer extended the hold of a single invalidation

- **Found by** a model developer, with the [restored bound](../tests/restored-fault-checks.md) on seed 4 of `TestGatewaySeeds`.
- **Symptom.** A node answered with the earlier value 664 ms after the only invalidation during its fill. The documented hold is 250 ms. The read had begun before the write, so its answer was valid.
- **Cause.** Any version in the fill's fence counted as an earlier write during the fill. A transfer's copy of an old invalidation sets one too.
- **Fix.** The fill counts the log's plain invalidations of its key.
- **Test.** `TestCopyOfAnEarlierInvalidationDoesNotExtendAHold`, and that seed.
- **Cost.** Such a fill fetches once more, as after any single invalidation.
