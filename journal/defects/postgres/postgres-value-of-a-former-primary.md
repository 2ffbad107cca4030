# A value that only a former primary had was served as fresh

**Found by** an independent model tester, in a recorded history of failovers.

**Symptom.** A write just after a promotion was `UNKNOWN`, but nodes returned its value as fresh for 1.7 s, and then the earlier one again.

**Cause.** Only markers waited for the standbys. A record was published once its commit was visible, and nodes served it under their last proof.
The wait that keeps the caches through a failover applied only if a standby had a copy of the slot, only after a session's first marker, and for at most a minute.

**Fix.** Every commit waits for every awaited standby before it gets a record. The three exceptions are gone. The origin now records that it follows a server when the stream passes the cursor, since the standbys must count before the first marker.

**Cost.** While a standby is missing, the slot keeps WAL, and the origin applies that backlog only after the return or withdrawal. An outage beyond `max_slot_wal_keep_size` is a gap. Each batch waits for the slowest standby's round trip. Without a standby, nothing waits.

**Tests.** `TestCommitThatAPromotableStandbyLacksGetsNoRecord`, `TestRestartOfTheOriginBeforeAPromotionKeepsTheCache`.
