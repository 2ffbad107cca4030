# A promotion went unnoticed because the origin inferred which servers were promotable

**Found by** independent model testers, on real processes of 5d96ac2b.

| Symptom: old rows and lost writes, unless stated | Cause | Test |
| --- | --- | --- |
| A new standby took a promoted one's slot; a host cascaded from a standby of its name; the primary was promoted again; a withdrawal ran twice | Names stood for servers. | `standby_identity_test.go`, `TestRepeatedWithdrawalOfASharedNameKeepsTheOtherStandby` |
| A host was promoted to an earlier timeline than the primary's | It counted as a former primary. A withdrawn one still did after the first fix. | `TestStandbyThatIsPromotedToAnEarlierTimelineStaysAwaited`, `TestWithdrawnStandbyThatIsPromotedWhileTheOriginIsDownIsAwaited` |
| A standby's slot was active when the origin stopped | Only idle slots were compared. | `TestSlotThatAnotherClientUsedAtTheOriginsStopIsAwaited` |
| Two senders started in one microsecond, and all reads stopped | The start time alone identified a sender. | `TestSenderOfTheSameStartTimeAcknowledgesForNoOther` |
| `create-log` on a backup revived a withdrawal, and the exemption of that time's primary (from reading) | It trusted the backup's set. | `TestCreateLogRevivesNoWithdrawal` |
| A withdrawal just after a standby's restart ended at once, and reads stopped with the standby | An unseen receiver looked like a later one. | `TestWithdrawalOutlastsAConnectionThatPrecededIt` |

**Fix.** [Each host answers for itself](../../decisions/postgres-standby-identity.md), and [senders are only counted](../../decisions/postgres-unlisted-standbys.md), which has the cost. No new primary removes any host but its own.

**Left to the operator.** A standby outside `url` that comes and goes while the origin is down, without a slot.

**A test that failed once.** `TestMoveOfASecondAddressStopsProgress` passed without the check of the address, because a standby's acknowledgement was missing too.
Its replacement, `TestMoveOfASecondAddressFailsTheNextDial`, has no standby and moves the address to a copy. It failed in 1 of 20 contended runs, and reading showed a cause in the origin: two dials overlap,
the first sees the move and ends the session, and that cancels the second. A canceled dial counted as an address that is down, so its marker could count. It now fails.
`TestCanceledDialOfASecondAddressDoesNotCountAsDown` failed without that fix. Whether the first test failed in the same way is not known.
