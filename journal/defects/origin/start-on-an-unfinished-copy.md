# A refused start changed an unfinished copy

- **Found by** an independent model tester.
- **Symptom.** A copy over an earlier copy ended inside the WAL, and the origin refused to start. It refused the finished copy too, and `create-log` then lost acknowledged writes.
- **Causes.** Pebble flushes the WAL and writes a later manifest as it opens, which preceded the comparison with the log. The finished copy did not replace that manifest.
  An outdated `checksums-v1` was taken for a run of an earlier release, and a WAL without an entry was replayed, even across a hole.
- **Fix.** Every store opens read-only. The origin makes it writable, and saves its settings, once the log's head has matched. `create-log` does so after its own checks, and `export` never does.
  The manifest and each replayed WAL need an entry, and a WAL's entry now precedes its file. A directory that the entries do not describe needs one manifest marker, contiguous WALs, and
  no sign that this release ran last.
- **A lost checksum file.** If `checksums-v1` was lost during a rollback, the next upgrade refused for good. The database now holds a digest of the settings, which an earlier origin's start invalidates.
- **Tests.** `TestUnfinishedCopyIsRefusedOrEqualsOneOfItsSources` tries each subset of the files, with each one cut. Also `TestRefusedStartAndOfflineCommandsChangeNoFile`,
  `TestStoreOpensAfterARollbackThatLostTheChecksumFile`, and the former expected failure `TestUnfinishedCopyWithOutdatedChecksumsIsRefusedUnchanged`.
- **Failed.** The first form accepted a WAL without an entry if it had no batch, since a crash could leave one. A copy that ended inside its first batch looked the same.
  The test of all subsets then failed now and then: two directories can leave markers of one iteration, of which Pebble selects either. Those are refused.
  An independent model tester then had an intact directory refused after a killed start and a rollback: with nothing to flush, Pebble writes no manifest. Contiguous WALs without entries are now accepted
  while the last recorded WAL has no synced byte (`TestStoreOpensAfterAnInterruptedStartAndARollback`). A copy of, or over, a directory in that state is checked less.
- **Cost.** A start replays the WALs twice, and each WAL takes one more sync.
  A directory of an earlier release with two markers is refused until that release opens it: that takes a copy over an earlier copy, or a crash within one directory sync of its last start.
- **Limits.** An earlier copy plus files that it does not use is a complete, outdated directory. Only the log exposes it, so `create-log` accepts it. If the copy is finished after that, it is complete or refused.
  That breaks no promise, so it is no known issue: 1b1f8b8 already lists "The origin's disk is not lost or rolled back" as an assumption of all of them, and its deployment guide says never to put back a copy of `init`'s `data/`.
