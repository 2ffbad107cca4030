# The former process of a moved replica took over, and no client reached it

- **Found by:** an independent model tester, on real processes with three simulated origin replicas. No release had replicas.
- **Symptom:** a lost host booted with its former config file after its replica had been moved. At the next restart of the active replica it claimed the epoch, and writes were refused until the test gave up after 25 s.
- **Cause:** the election knows a replica by its name, so both processes were the preferred replica and the successor. A holder never resigned for having no clients.
- **Fix:** the election uses the number of connected clients, which the replicas already reported. One without any follows those with some, waits 500 ms as the named successor, and hands over after 3 s as the holder.
- **Wrong guess:** the successor first waited only if an eligible peer had clients. The resigning holder is not eligible, so with one standby the former process still claimed at once.
- **Tests:** `TestFormerProcessOfAMovedReplicaIsNotActivated` and `TestOriginThatNoClientReachesHandsOver`, with three mutants. The second was a known issue's.
- **Open:** the two processes still share a name in the log's roster and, with PostgreSQL, a replication slot. Replicating the replicas' addresses would exclude the former one.
  A holder also [counted connections that a partition had silenced](silenced-clients-were-counted.md).
