# An upgrade kept an earlier release's wrong values

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After a rolling upgrade, `STRICT` returned a renamed enum label and truncated rows. The first upgraded start also followed a former primary.
- **Cause.** The fixes kept new wrong values out, but the origin continued the stored generations. The earlier release had no record of former primaries, and an empty record was taken for a complete one.
- **Fix.** A store with a position and no followed server is an earlier release's. Its record is marked incomplete, and each family with an enum, an added default or an earlier gap has one gap.
- **Tests.** `TestUpgradeDiscardsOnlyFamiliesThatMayBeWrong`, `TestUpgradedOriginDoesNotReturnToAFormerPrimary`.
- **A fault of the first fix.** The tester's script still failed after a rollback and a second upgrade, because the record of the first survived. Each state now has a digest, which earlier releases leave outdated: `TestSecondUpgradeAfterARollbackIsRecognized`.
- **Rejected.** A gap of all families would make every upgrade a cold start.
- **Cost.** Those families refill at the budget. An upgraded origin needs the restore confirmation if a server has its slot, does not continue its position, and is neither the followed run nor on a later timeline.
