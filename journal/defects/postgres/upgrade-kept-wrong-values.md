# An upgrade kept an earlier release's wrong values

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After a rolling upgrade, `STRICT` returned a renamed enum label and truncated rows. The first upgraded start also followed a former primary.
- **Cause.** The fixes kept new wrong values out, but the origin continued the stored generations. The earlier release had no record of former primaries, and an empty record was taken for a complete one.
- **Fix.** A store with a position and no followed server is an earlier release's. Its record is marked incomplete, and each family that meets the precondition of an earlier fault is discarded: an added default, a login trigger, or an earlier gap together with an enum or composite type, a `standby_url` or a partial last discard. Its next generation starts at the saved position, so no change is dropped. Only a family with such a type goes through a gap's recovery.
- **First attempt.** An ordinary gap for each enum and after any earlier gap. One past failover made the whole fleet cold, an open transaction refused the family's reads and writes, and login triggers were missed.
- **Tests.** `internal/connector/postgres/upgrade_test.go`.
- **A fault of the first fix.** The tester's script still failed after a rollback and a second upgrade, because the record of the first survived. Each state now has a digest, which earlier releases leave outdated: `TestSecondUpgradeAfterARollbackIsRecognized`.
- **Rejected.** A gap of all families would make every upgrade a cold start: 14 hours for 2 billion keys at 40,000 reads/s. Discarding gradually would serve the wrong values meanwhile.
- **Cost.** Those families refill at the budget, and in some fleets they are all. A login trigger or `standby_url` that was removed before the upgrade leaves no evidence, and neither does a `TRUNCATE` between the origin's upgrade and a cache node's. An upgraded origin needs the restore confirmation if a server has its slot, does not continue its position, and is neither the followed run nor on a later timeline.
- **Open.** A wrong value whose cause is gone survives: a removed login trigger or `standby_url`, or a reverted schema change under the first release, which an independent model tester showed. `TestUpgradeRemovesAWrongValueWhoseCauseWasRemoved` is the expected failure. Such a fleet differs from a healthy one only in its cached values, most of which are on the nodes and not in the origin's store. Finding them means reading every row again, which costs as much as discarding them. Discarding every family would fix it, but a released version's data must open whole, so a healthy fleet keeps its cache. Neither was built.
- **A `TRUNCATE` during the upgrade** is [fixed](../cache/truncate-during-rolling-upgrade.md).

## Every family is now discarded

The open case above is closed by the option that was rejected: a wrong price is worse than a cold cache, and no test of preconditions can find a cause that is gone.

- **Fix.** A state without a followed server or a digest, which every release before 774188c leaves, gets one discard of all entries. The next generations still start at the saved position, so open writers delay nothing.
  Formats 1 and 2 open without their generation, which is an ordinary gap. The tests of preconditions and the schema fingerprint, about 150 lines, are deleted.
- **Measured,** on real processes with 100 cached keys. From 17bbe9b and from 1b1f8b8, all 100 were read again, and their version rose from 1 to 16,385. From 774188c, none was.
- **Test.** `TestUpgradeRemovesAWrongValueWhoseCauseWasRemoved`, for formats 2 and 3.
- **Cost.** Such an upgrade is a cold start: 14 hours for 2 billion keys at 40,000 reads/s. There is no option to keep the entries.
- **Limit.** A fleet that came through 774188c keeps what that release kept, because its state is indistinguishable from one that was never older. The upgrade steps ask for one `--drop-slot`.
