# An interrupted `create-log` on an empty directory failed when it was repeated

- **Found by:** an independent model tester, who killed the command once Pebble had written its manifest marker. 55 of 60 repetitions failed with `checksums-v1 is missing or empty`.
- **Cause:** the repetition started a new checksum file, but Pebble continued the manifest of the first attempt, which thus had no entry.
- **Fix:** the creation of a store removes the manifest markers first. It runs only in a directory without rows.
- **Test:** `TestCrashAtAnyWriteLeavesADirectoryForANewLog` crashes at each write of the creation, and fails without the removal.
- **Elsewhere:** `bootstrap` and a standby on an empty directory use the same function.
