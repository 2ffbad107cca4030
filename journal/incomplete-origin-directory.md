# A refused start deleted the rows

- **Found by** an independent model tester of the log and the origin.
- **Symptom.** Without one empty marker file, the origin deleted every table file and then refused to start.
- **Cause.** Pebble created a new database in the directory, and removed the tables as obsolete. `create-log` and `export` share that path.
- **Fix.** Before Pebble opens a directory that has rows, both markers and a WAL file must exist. This includes the creation of a store.
- **Tests.** `TestIncompleteDirectoryIsRefusedUnchanged`.
- **Failed or rejected.** A check for the WAL that the manifest names was not built: Pebble records a number without a file when it opens.
- **Cost and limits.** A WAL or manifest file that is truncated, or one missing WAL file among several, looks like a crash and is not detected by this check.
