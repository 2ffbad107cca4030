# `create-log` continued from an older store, and emptied the later ones

- **Found by:** an independent model tester, on real processes with three simulated origin replicas. No release had replicas.
- **Symptoms:** `STRICT` returned 100 at version 4 after 200 had been acknowledged at version 5.
  - The log was lost and the active replica's volume came back from a snapshot. The command succeeded, and emptied both standbys, which had the write.
  - The active replica's disk was lost. With `--accept-standby` the command took the first standby of the config file, which was behind the second.
- **Cause:** stores were ordered by their epoch alone, and within one epoch the formerly active replica won.
- **Fix:** one order for the running and the stopped fleet: the epoch, then the last index, then the active replica. A standby that is ahead thus becomes the source, which needs `--accept-standby`.
- **Test:** `TestSourceIsTheStoreThatIsFurthestAhead`, which fails without the index. Both of the tester's scripts pass.
- **Elsewhere:** `--origin-dir` with `--accept-standby` compares nothing, as before: the operator names the store, and the command empties no other.
