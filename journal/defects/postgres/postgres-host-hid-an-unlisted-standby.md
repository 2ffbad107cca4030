# A host of `url` hid an unlisted standby of its name

- **Found by** model testers, and a model reviewer who compared the tests with those of release 5d96ac2b.
- **Symptom.** A standby outside `url` had the last name of a host that was down, starting or cascading. Its promotion stopped no marker, so reads were old and writes were lost.
  Release 5d96ac2b had refused the cascade under default names. A dead former primary likewise hid one idle slot.
- **Cause.** The count of senders let a host's stored name account for a sender, and removed records when the names added up.
- **Fix.** Only a host's own reply accounts for a sender, [by its upstream address](../../decisions/postgres-unlisted-standbys.md#a-hosts-reply-accounts-for-a-sender). Names only rule a host out. A former primary accounts for no slot that was used.
- **Tests.** `TestHostHidesNoUnlistedStandbyOfItsName`, `TestCascadingHostIsNotTakenForAnUnlistedStandbyOfADefaultName`, `TestWithdrawnSilentHostCoversOnlyItsOwnConnectionToThePrimary`,
  `TestHostAccountsOnlyForAConnectionThatItReported`, `TestUpstreamOfAConfiguredNameIsAwaitedOnceItOutlastsItsHostsReceiver`, `TestDeadFormerPrimaryHidesNoSlotThatWasUsedWhileTheOriginWasDown`.
  `TestCascadingHostHidesNoUnlistedStandby` and `TestStatusReportsAStandbyThatHasTheNameOfAStoppedHost` check the promotion again.
- **Cost.** A host's connection is recorded as unlisted if the origin has no reply for it, which is also so after its own restart.
  The record goes at the host's next reply. If the connection ends first, it needs a withdrawal. A standby with a default name behind a proxy fails the set-up, as in release 5d96ac2b.
- **Open.** A host that has a configured name and streams from an unknown address accounts for a sender of that name, until it replies otherwise. `TestStreamingHostOfAnUnknownUpstreamHidesNoStandbyOfItsConfiguredName` is an expected failure.
  So is the unlisted case of `TestSlotlessStandbyThatWasPromotedWhileTheOriginWasDownStopsProgress`, which had asserted progress: that standby leaves no trace on the primary.

## Tests that ignored a late standby

`awaitProgress` outlasts a standby that is only late, because a stalled machine makes one so. Two tests thus accepted waits of up to 30 s for a standby that should not be awaited at all.
They now restrict the set of awaited standbys, which `awaitProgress` checks every 20 ms and after each marker. That fails a wait of any length, where release 5d96ac2b failed one of 2 s.
