# A dead former primary hid an unlisted standby of any name

**Found by** an independent model tester. The released version lacked the defect.

**Symptom.** After a failover, a new machine replaced the former primary as the standby, but not in `url`. `status` had no warning, and after that standby's promotion `STRICT` reads were old and acknowledged writes were lost.

**Cause.** The count of senders let a former primary, or a host that had never streamed, have every name. The warning counted each silent host as one that streams.

**Fix.** An exempt host that does not stream can have only its last name, unless it replies that it is starting: a rewound former primary streams before it takes logins, and its return must need no command. The warning counts only hosts that stream, and names the senders.

**Cost.** A former primary that rejoins under a new name while the origin cannot query it is recorded as unlisted until it replies. If that connection ends first, the record needs a withdrawal.

**Tests.** `TestDeadFormerPrimaryHidesNoUnlistedStandby`, `TestSilentHostWithoutANameAccountsForASenderOnlyWhileItIsAwaited`, `TestStatusReportsAStandbyThatHasTheNameOfAStoppedHost`.

[A later fix](postgres-host-hid-an-unlisted-standby.md) replaced these rules, since a host still hid a standby of its last name, and a former primary one idle slot. The table shows the state before it.

## Tests that the count of senders had weakened or deleted

| Test | Now |
| --- | --- |
| `TestSilentSecondAddressHidesNoBriefStandby` | Restored as `TestSilentSecondAddressHidesNoUnlistedStandby`. It waits for the record, so a standby that streams for less than a round of replies is not covered. |
| `TestHostThatCascadesFromOutsideURLHidesNoUnlistedStandby` | The case of another name is restored as `TestHostThatCascadesFromOutsideURLHidesNoStandbyOfAnotherName`. |
| Its case of the same name, `…HidesNoEarlierStandbyOfItsName` and `…HidesNoStandbyThatPrecedesItsListing` | Not restored. The origin neither stops nor warns. The set-up fails only while it finds fewer senders than hosts. |
| `TestWithdrawnHostHidesNoUnlistedStandby` | Not restored: a promotion while the host is down stops no marker. `TestStatusReportsAStandbyThatHasTheNameOfAStoppedHost` checks the warning. |
| `TestCascadingHostHidesNoUnlistedStandby` | It checks the set-up and the warning, but the promotion stops no marker. |
| Three cases of `TestUnlistedStandbyIsAwaitedOnceItsHostHasAnotherUpstream` | Not restored. All their standbys have one name, and a host cascades or is down, as in the two rows above. |
| `TestExitingSenderKeepsTheNameOfItsSlot` | Its subject, `adoptSenders`, is deleted. |

The expected failure `TestHostHidesNoUnlistedStandbyOfItsName` stands for the cases of one name.
