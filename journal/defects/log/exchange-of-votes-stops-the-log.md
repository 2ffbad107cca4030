# The log stopped while the spare took or returned a vote

A model tester found the first two cases on real processes. The [model](../../decisions/log-model.md) found the third, and a fourth follows from the first. In each, three replicas ran on intact disks and had no leader.

| History | Cause | Fix | Test, which timed out without it |
| --- | --- | --- | --- |
| The spare dies during its promotion, and the dead replica returns. | That replica waited for the spare's status, or for a leader that needed its vote. | A replica needs the spare's status only if the two may have been a quorum. | `TestReplicaReturnsAfterTheSpareDiedDuringItsPromotion` |
| One replica is dead and demoted, the spare rejoins on an empty disk, and a voter restarts. | The voter waited for the dead learner. The spare was ready without its vote, and got it only after the present leader had counted 5 s of silence. | No replica waits for a learner. The spare votes whenever a regular replica does not, and is not ready before. | `TestTwoVotersRestartWhileALearnerIsDead`, `TestSpareThatRejoinsIsReadyOnlyWithTheVoteOfADemotedReplica` |
| The leader dies just after a promotion. Only the promoted replica has the last entry, and only it lacks the promotion's commit. | It took itself for a learner, so it did not campaign, and it refused the shorter logs of the others, which needed its vote. | Without a leader, a replica takes the commit index from any status. | `TestLeaderDiesBeforeAPromotedReplicaLearnsOfItsVote` |
| One replica missed the return of the spare's vote. The spare dies, and all restart. | The outdated log made every replica wait for the spare. | Only the latest logs decide whether the spare is needed. | `TestOutdatedLogDoesNotRequireTheDeadSpare` |

- **What must remain:** if the spare dies while it votes in another's place, and a voter then crashes, that voter waits for the spare. The two were a quorum, so this is [the undecidable case](log-restart-with-one-replica-down.md#what-remained-open).
- **Cost:** `ReplicaStatus` has four more fields. A lost regular disk now causes an exchange of votes. While a peer is of an earlier release, the spare is awaited as before.
