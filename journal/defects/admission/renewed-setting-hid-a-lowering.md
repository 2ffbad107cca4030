# A replica's renewed budget replaced a lowering that its shard had missed

- **Found by:** a model tester's reading of [the renewal](replica-restart-undid-a-lowering.md). A model developer reproduced it on virtual time.
- **Symptom:** a shard had a standby's higher `origin.budget` in force, and missed `lodestar budget 100`. Its first replica restarted with an unchanged file, took over, and granted 1,200 permits although a peer reported the lowering.
- **Cause:** a start renews a lower setting, and dated that by the wall clock. So it followed every change that the store lacked. The first start of an empty replica was dated likewise.
- **Fix:** a renewal takes the revision just after the stored change, which is all that it is meant to replace. Only a changed file is dated by the clock.
- **Test:** `TestRenewedSettingYieldsToALoweringThatTheShardMissed`, with two mutants.
- **Cost:** another shard whose last change is later no longer adopts the renewed setting. It lowers its part when one of its own replicas is activated with that file.
