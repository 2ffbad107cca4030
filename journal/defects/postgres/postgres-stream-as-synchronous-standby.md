# The origin's stream released commits that no standby had

**Found by** an independent model tester, under Patroni's `synchronous_mode_strict`.

**Symptom.** The only standby crashed, and an application's commit waited. Patroni set `synchronous_standby_names = '*'`, the commit returned without a warning, and a failover lost it.
The guard against `*` then refused every read for as long as no standby streamed, also after a withdrawal and under `fenced`.

**Cause.** Only a flush position advances a logical slot, and PostgreSQL takes that for a standby's whenever the setting matches the stream's name. The guard ran at the next marker, so a status update could come first.

**Fix.** The guard is gone, and two rules replace it.

1. The stream reports only a position before which every transaction has ended (`commitHorizon`). A marker's transaction ID is above that of every commit before the previous marker, so a later snapshot's `xmin` shows it. While the setting is empty, no commit waits, and the horizon is the last marker.
2. The same write carries a second update without a flush position. `SyncRepGetCandidateStandbys` skips such a sender, so under `*` the stream displaces no real standby. With the first rule alone, commits would wait for the stream, and the stream for them.

**Not chosen.** `pg_stat_replication` and `wait_event` need `pg_read_all_stats`, which `fenced` does without, and the second misses a commit that has its record but does not wait yet.
A synchronous commit of the origin's own is exact, but would hold a transaction ID and a connection through each outage of a standby. `pg_replication_slot_advance` needs an inactive slot.

**Cost.** With synchronous standbys, an open write transaction holds back `confirmed_flush_lsn`. It held `restart_lsn` before. The reaper of replicas' slots allows for that time.
`flush_lsn` of the stream is null in `pg_stat_replication`. Under `*`, the server logs each instant in which it selects the stream, and a standby's reply within that instant counts only at its next one.

**Tests.** `TestStreamReleasesNoCommitThatWaitsForAStandby` failed without the first rule, and `TestStreamDisplacesNoSynchronousStandby` without the second.
They replace `TestOriginDisconnectsOnceItWouldCountAsAStandby`, whose subject was the guard.
