# A commit was served once a standby had the first byte of its record

**Found by** an independent model tester, which failed a standby's link between two WAL messages.

**Symptom.** The first message ended inside a commit record. Nodes returned that commit's value as fresh, and after the failover the earlier one again.

**Cause.** A record waited for the anchor plus one byte, and the anchor is where the commit record starts. A standby's flush position can be inside a record. `servedLSN`, which a returning standby must reach, had the same position.

**Fix.** Both take the end position of pgoutput's Commit or Stream Commit message, also when the anchor is a marker. The end of the last decoded commit would have needed no change of the core, but each queued marker would then wait for a round trip of its own.

A marker's confirmation lacks the mistake. It waits for the end of the marker's message, which follows the whole record of each earlier commit.

**Test.** `TestServedPositionIsTheEndOfTheCommitRecord`.
