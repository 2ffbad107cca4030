# A clean restart of the origin refused requests after many writes

- **Found by** two independent model testers.
- **Symptom.** After 300,000 to 600,000 small writes, a restart by SIGTERM took 1.6 to 3.4 s. Misses and writes were refused, and with PostgreSQL cached keys too.
- **Cause.** Pebble's `Close` flushes nothing. The next start replayed up to 64 MiB of WAL twice: read-only for the verification, and again to write.
- **Fix.** `Store.Close` flushes the memtables. Requests would wait for that flush too, so the origin does a first one before it drains, while it still serves.
  A flush can start a compaction, and Pebble's `Close` waits for any that runs, so their writes now fail once the store closes. A flush that fails is only logged, since the WAL has its data.
  The keys by which the verification tells a damaged directory from an earlier release's are set again after the flush, so that the last WAL has them as before.
- **Tests.** `TestCleanCloseLeavesNoWritesToReplay`, `TestCloseInterruptsACompaction` and `TestCloseOutlastsAFailingFlush`.
- **Cost.** The drain starts up to 2 s after SIGTERM.
- **Remains.** A start after a crash still replays the WAL twice (`TestCrashLeavesFewWritesToReplay`, an expected failure). Smaller memtables would shorten that, but their size [absorbs bursts](../../decisions/origin.md); this was not measured.
