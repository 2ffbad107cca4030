# An empty replaced log host let an old disk prove a stale head

- **Found by:** an independent model tester of the known issues.
- **Symptom:** a replaced host returned empty, with old config files, one old disk and one lagging replica. `STRICT` returned a replaced value.
- **Cause:** `findReplacedPeer` skipped peers that are no voters of the log, so the empty host's status stood in for its replacement's.
- **Fix:** a peer at an address other than the stored member's verifies no replica. If it is no voter, `replace-log` can confirm it as a new host.
- **Test:** `TestEmptyReplacedHostVerifiesNoReplica` got head 20 instead of 30 without the fix. `TestAnnouncedEmptyHostRestoresLogWithoutLeader` covers the confirmation.
- **Failed attempts:** none.
- **Cost:** without a leader, moving a replica that has rejoined before needs `replace-log`; restarts with the new file are not enough.
