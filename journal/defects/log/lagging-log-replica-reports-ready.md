# A log replica that was far behind reported ready

- **Found by:** an independent model tester of the log.
- **Symptom:** in a rolling restart under 20 MB/s of writes, `status --wait` returned while a replica was 15 s behind. The leader then handed over to it. Writes stopped for 10 s, and fresh reads for 2 s.
- **Cause:** readiness compared the replica with the leader's position at its own start, never with the present. A draining leader trusted that readiness.
- **Fix:** a replica is ready only if it has applied everything that was committed 1 s and two round trips ago. It knows that from the head queries that it answers, or asks one itself. This also covers a replica that was paused or cut off.
  A draining leader prefers a successor that it has sent every entry.
- **Test:** `TestLaggingReplicaIsNeitherReadyNorSuccessor`, which failed without the fix. On real processes, failed reads fell from 276 to 0, and writes failed for 1 s at a round trip of 150 ms.
- **Failed attempts:** none built. Comparing with the leader's status messages was rejected, because after a pause they arrive late and look current.
- **Cost:** a rolling restart waits for the catch-up, 27 s after 40 s of downtime in that run. An idle replica runs a few ReadIndex rounds a second, so `TestHeadRoundsAreSharedAndOverlap` now counts rounds from its first query, against the same limit.
