# The log stopped if its leader restarted during `replace-log`

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** during a replica's second move, all three ran with the right file, but the log had no leader until the command was run again.
- **Cause:** a regression from [the check for an empty replaced host](empty-replaced-log-host.md). Only the command's announcement tells a new host from a replaced one. A restart clears it, and the command sent it once.
- **Fix:** the command repeats it to the shard's replicas at each poll, until the new one votes. It is not stored, because an old disk would bring back an old announcement.
- **Cost:** two more requests per replica and poll. If the command is interrupted and the leader then restarts, it must still be run again.
- **Test:** `TestReplacementRepeatsAnnouncementToRestartedReplica`.
