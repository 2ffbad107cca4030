# When an edit of the mappings applies with origin replicas

**Problem.** Each replica has its own config file, and the mappings must be the same in all. Three rules in turn let a takeover apply its replica's file, and model testers broke each
([random revisions](../defects/origin/takeover-undid-a-reload.md), [a special case and wall-clock order](../defects/origin/rolling-restart-dropped-an-edit.md)).

**Why they all failed.** A standby restarts with Y where X is in force, and the active replica stops. In one history that is the first half of a rolling restart. In the other, Y was reloaded and then reverted, and this
replica, paused for both commands, received only the first edit. Its file, its directory and the log can be the same in both. No rule at a takeover separates them, with or without a clock.

**Design.** A takeover applies nothing. The settings in force are replicated, and change at a reload of the active replica, or once every configured replica reports that it has read the same others.
The replica that took the last reload has those settings in its file, so the replicas can agree on others only after a later edit of that file.

A report is a digest of the file's settings and of those in force, with their revision, which is now a counter. It travels in the reports that the log's leader already passes between the replicas (`Version7`).
The revision keeps a report from before a reload from counting after it. A standby that completes the agreement is not ready until the edit is in force, so `helm upgrade --wait` and `status --wait` end after it.
The clock, `local-config-v1` and the comparison of revisions are deleted.

| Option, not built | Why not |
| --- | --- |
| Apply an edit if the previous file had the settings in force | The second history above. |
| Refuse values that were in force before | Drops a rollback, and misses an edit that never came into force. |
| Agreement of the live replicas, or of a majority | The replica that is down may have the only current file. |
| Only `reload` changes them | `helm upgrade` runs no command, and `failover` needs a restart. |

`create-log` had the same ambiguity: it applied a file that had changed since its store's replica last read it. It now refuses any difference, unless `--restore-backup` says that the store is outdated.

**Cost.** An edit applies at the end of a rolling restart, not at its first takeover, and not at all while a replica is down, or while the log's leader is of an earlier release. `status` names the replicas and the remedy.
After a restart of all replicas at once, the former mappings serve until the last has reported. A report has one more byte, or ten during an edit.

**Tests.** `settings_order_test.go`, `reloadable_settings_test.go` and `TestEditAppliesOnlyOnceEveryReplicaReportsIt`, with four mutants. Those that expected a takeover to apply an edit now expect the former settings there, and the edit after the last restart.
