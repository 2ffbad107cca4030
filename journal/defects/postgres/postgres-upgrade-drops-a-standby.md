# The upgrade dropped a discovered standby that shared its name with a cascading host

**Found by** an independent model tester.

**Symptom.** The released version awaited a standby outside `url`, and the upgraded origin did not. After that standby's promotion, `STRICT` returned an old row.

**Cause.** The migration dropped a name that had as many hosts as standbys, even if one host cascaded. And the count of senders ended a migrated record once a host of its name streamed, even from that standby.

**Fix.** The migration drops only a name of one standby and one host. If format 5 had fewer hosts than standbys of a name, only a withdrawal or `unpromotable_standbys` ends their records, and `status` prints the command. The unreleased format 6 has one more flag for that.

**Cost.** A standby that is first listed at the upgrade needs one withdrawal, and reads are refused if its connection ends before that. So do listed standbys of one name that reconnect during the upgrade.

**Still open.** If the only host of a name already cascaded from a standby of that name in the released version, whose manual forbade that, the two still count as one.

**Tests.** `TestUpgradeKeepsADiscoveredStandbyUntilItsWithdrawal`, `TestUpgradeKeepsAStandbyBesideACascadingHostOfItsName`.
