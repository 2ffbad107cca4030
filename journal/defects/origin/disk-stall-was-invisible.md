# A hung sync was invisible until it ended

- **Found by** an independent model review of the assumptions about libraries.
- **Symptom.** While a sync hung, writes ended as unknown, and the origin was ready and logged nothing.
- **Cause.** Pebble 2.1.7 calls `WithFSDefaults`, which installs its health checks, only if `Options.FS` is nil. The origin always sets it.
- **Fix.** The writable database runs on `vfs.WithDiskHealthChecks`, with a threshold of 1 s. Each report is logged, fails readiness, sets a gauge and calls `host.Options.OnDiskStall`.
  The checks wrap the checksums' file system, so they time both syncs of a commit. A simulation runs without them, because they use real timers.
- **Measured.** With an `fdatasync` that `strace` delayed, `/readyz` named the file after 1.8 s, and the origin was ready again 0.9 s after the sync had ended.
- **Test.** `TestHungSyncIsVisibleWhileItHangs`.
- **Cost.** 0.1 µs for a write and its sync (95 ns to 207 ns in memory, medians of three), and a goroutine for each file that is open for writing.
- **Limits.** Pebble looks every 2 s and reports no end, so a stall shows after 1 to 3 s, and for up to 2.5 s too long. A pause of the process during a sync can count as one. A hung read is not detected.
