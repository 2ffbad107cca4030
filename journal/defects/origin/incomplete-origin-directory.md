# A refused start deleted the rows

- **Found by** an independent model tester of the log and the origin.
- **Symptom.** Without one empty marker file, the origin deleted every table file and then refused to start.
- **Cause.** Pebble created a new database in the directory, and removed the tables as obsolete. `create-log` and `export` share that path.
- **Fix.** Before Pebble opens a directory that has rows, both markers and a WAL file must exist. This includes the creation of a store.
- **Tests.** `TestIncompleteDirectoryIsRefusedUnchanged`.
- **Failed or rejected.** A check for the WAL that the manifest names was not built: Pebble records a number without a file when it opens.

## A crash between two WALs

- **Found by** a model developer, who made each write of a start fail in turn.
- **Symptom.** After a crash during a start, every later start refused the intact directory for lack of a WAL file.
- **Cause.** Pebble removes the replayed WALs in the background, which can precede its creation of the next.
- **Fix.** The entries of `checksums-v1` say which WALs must exist. Only a directory of an earlier release still needs one, unless its options file is older than its manifest.
- **Tests.** `TestStoreOpensAfterACrashBetweenTwoWALs`, `TestMissingWALOfAnEarlierReleaseIsRefusedUnchanged`.
- **Failed.** The first form lacked that exception. Random kills of three releases on one directory met the refusal within two minutes.

## Truncated files

- **Symptom.** With a truncated WAL or manifest, or one WAL missing among several, the store opened without some rows, and deleted the tables that the manifest no longer named.
- **Cause.** Pebble takes such an end for a write that a crash interrupted. Nothing outside those files said how much of them had been synced.
- **Fix.** After each sync of a WAL or manifest, the store writes that file's length and CRC to `checksums-v1`, which also names the manifest's marker. It checks them under the directory's lock before Pebble
  opens anything. A key in the database exposes a copy that lacks the checksum file. A manifest newer than any entry shows that an earlier release has run since, so the entries start anew.
- **Tests.** `TestTruncatedManifestIsRefusedUnchanged` was the expected failure. `TestDamagedWALOrManifestOfAKilledOriginIsRefusedUnchanged` cuts and flips each byte.
  `TestPowerLossAtAnyWriteIsNotRefused` guards against false refusals.
- **Without the fix.** With the call of `verifyDatabase` disabled, the store opens and five tests fail: `TestTruncatedManifestIsRefusedUnchanged`, `TestDamagedWALOrManifestOfAKilledOriginIsRefusedUnchanged`,
  `TestMissingWALAmongSeveralIsRefusedUnchanged`, `TestOutdatedManifestMarkerIsRefusedUnchanged` and `TestIncompleteChecksumFileIsRefusedUnchanged`. The two tests against false refusals and that of the file's growth still pass.
- **Failed or rejected.** The first form did not record the marker, and opened the previous manifest: `TestOutdatedManifestMarkerIsRefusedUnchanged`. A high-water mark, or the log's head, shows a lost
  end but not a hole below a later WAL. A count in each batch would order the concurrent batches, and need a second, read-only replay at each start.
- **Cost.** One unsynced 64-byte write for each sync, a CRC of the WAL's bytes, up to three more syncs for each WAL file, and one more read of the WALs at a start. A copy of a running origin may be refused.
- **Limits.** A directory that only an earlier release has written has no record of its syncs, so its first start cannot tell a truncation from a crash. After a power loss, the last WAL's entry can lack the
  syncs since the kernel's last writeback. If that end is then truncated too, only the log exposes it.
