# `create-log` accepted an outdated store, and reused its versions

- **Found by:** an independent model tester, on real processes with the simulated origin.
- **Symptom:** a copy over an earlier copy ended after one table file. `create-log` succeeded, and one connection read 20 at version 3, then 10 at version 2, then 30 at version 3.
- **Cause:** the command compared the store with nothing, and the new log continued its indexes, from which versions derive.
- **Fix:** the command refuses, without `--restore-backup`, if any of these shows a later state:
  - **A running node.** Each subscribes to the empty log replicas after its last index, which they now report. On a stopped fleet the command asks the nodes in `cluster.json`.
  - **A node's snapshot** in the data root, on a stopped fleet.
  - **A table file or manifest** above the number in `file-number-v1`, which is synced before each such file is created.

  A plain backup with every node gone leaves no trace, so each new log starts at 2^52 plus the time in microseconds, as with PostgreSQL. That also orders the indexes of successive logs, so a backup from an earlier log is refused by the same comparison.
- **Wrong guesses:** a table file that the manifest lacks proves nothing, since a crash in a flush leaves one. Nor do its sequence numbers: the tester's file was the next start's flush of the earlier copy's own WAL, and held no later write.
- **Tests:** `TestCreateLogRestoresABackupOnlyOnRequestAndReusesNoVersion`, `TestCreateLogRefusesADirectoryThatALocalNodeHasPassed`, `TestOutdatedSourceNeedsARestore`, and those of six mutants in `provision.toml`.
- **Cost:** two syncs for each table file, outside the commit path. With the simulated origin, `create-log` waits until the log replicas have run for 2 s.
- **Not covered:** a stopped fleet's command reaches no node of a deployment, and reads no surviving log replica's directory. Versions rise only if the machine's clock is not behind that of the previous `create-log`. A restored key has its earlier version again, with that version's value.
