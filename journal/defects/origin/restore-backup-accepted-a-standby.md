# The advice to add `--restore-backup` lost an acknowledged write

- **Found by:** an independent model tester, on real processes with the simulated origin, after [the third fix](create-log-trusted-silent-nodes.md). No release had it.
- **Symptom:** every process had restarted, and the log's disks and the active origin replica's were lost. The manual advised the flag after a restart of all nodes, and said that it changed nothing else. The command then continued from a standby without a warning, and the acknowledged 20 read as 10.
- **Cause:** the flag implied `--accept-standby`. That was harmless while it was only for backups, but a current store now needs it too.
- **Fix:** it no longer does, so the command refuses and names the standby. The manual lists the checks that the flag skips, and says to try without it first.
- **Tests:** `TestCreateLogContinuesFromTheLastActiveReplica` on running processes, and `TestCreateLogRefusesTheDirectoryOfAStandby` on a stopped fleet.
- **Cost:** a restore with origin replicas needs both flags.
- **Open:** on a store that the operator wrongly takes for current, the flag still skips the checks for a node that is ahead and for an unfinished copy. Only a run without it reports those.
