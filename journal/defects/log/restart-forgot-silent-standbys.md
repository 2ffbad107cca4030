# A restarted log replica trimmed records that only one origin replica had

- **Found by:** `verify --chaos` on PostgreSQL, seed 90732, once its plan no longer [lost a witness](../../decisions/chaos.md#a-schedule-that-stops-the-log).
- **Symptom:** both standbys were down or paused for longer than `log.retention`, every log replica restarted, and the active replica then lost its disk. The standbys returned 3,100 and 7,826 records behind the trim point, and none could take over.
  No answer was wrong. The fleet needed `create-log`, which on the simulated origin would have lost acknowledged writes.
- **Cause:** the standbys' positions were only in each log replica's memory. After a restart, a silent standby did not exist, and the trim went by age. The manual promised otherwise, and only the journal named the gap.
- **Fix:** a log with replicated commits trims by size alone until two eligible origin replicas have reported a position that it still covers, or the epoch's holder has reported that it is single.
- **Test:** `TestRestartedReplicaKeepsRecordsThatOneStoreHas` had a trim point of 3 instead of 1 in three of its five cases without the fix.
- **A second case:** the first fix also counted a standby that was copying rows. That one follows the log and reports its position, but cannot take over. The test's sixth case had a trim point of 3 too.
- **Rejected:** storing the positions. It changes the checkpoint's format, and a replica with an empty disk would still lack them.
- **Cost:** a log replica that reaches fewer than two eligible origin replicas after its start grows up to `log.retention_bytes`, as one that had not restarted does.
