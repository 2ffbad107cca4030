# Log replicas with full disks never started again

- **Found by:** an independent model tester of the log.
- **Symptom:** equal disks fill together. Each replica then exited at every start with `no space left on device`, even under a lower `log.retention_bytes`. A disk of exactly that size filled too.
- **Cause:** a trim must write a checkpoint before it removes a segment, no space was kept for that, and the size limit ignored the disk.
- **Fix:** after each write a replica limits its log to three times the free space, so it trims before the disk fills. If something else fills the disk, the next start deletes a reserve file of 4 MiB, trims, and creates the file again.
  `create-log`, the former way out, now also accepts a new volume that holds only `lost+found`.
- **Tests:** `TestLogTrimsBeforeDiskFills` and `TestReplicasRestartOnFullDisks`, which failed without the fix, and `TestNewVolumeCountsAsEmpty`.
- **Failed attempts:** none.
- **Cost:** one `statfs` for each batch, and 4 MiB. The full retention needs a disk a third larger than the log. A disk that an earlier release filled has no reserve, and needs a little space freed once. macOS allocates no reserve.
