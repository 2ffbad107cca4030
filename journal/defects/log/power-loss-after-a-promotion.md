# A log replica reported ready before its promotion was durable

- **Found by** a model developer, from an unchecked lead about `hasLostDisk`. It was reproduced on virtual time only.
- **Symptom.** In a log of two, a replica rejoined, reported ready and lost power. The other then returned with an old disk, and answered head 10 instead of 20.
- **Cause.** The promotion was applied in memory, and its commit index was not yet on disk. The replica restarted as a learner. A learner's entries do not count at a restart, and `hasLostDisk` took any unknown learner for a lost disk.
- **Fix.** A replica is ready only once its disk says that it is a voter. A learner that is ahead is excluded only if the survivor's own log adds it.
- **Tests.** `TestPowerLossAfterAPromotionLosesNoRecord`, `TestOldDiskDoesNotExcludeALearnerThatIsAhead`.
- **Cost.** Readiness comes one sync later. If the survivor is rolled back before its peer has rejoined, `replace-log` may no longer proceed, and the log needs `create-log`.
