# One rolled-back log disk gave two leaders

- **Found by:** a model tester, from reading the rules, and then on real processes: with five replicas, and with three and a spare. Random faults had never hit it.
- **Symptom:** two replicas committed another entry at the index of an acknowledged write. `STRICT` returned the replaced price, and the replicas stayed diverged.
- **Cause:** a replica voted, and restarted on a copy from before that vote. It was then verified without hearing the candidate, so its forgotten vote and its new acknowledgements both counted.
  A leader's confirmation proved only that a quorum was still in the old term, and one of that quorum could vote for the candidate afterwards.
- **A second path:** the statuses of "every voter" omit a spare whose demotion the others have applied, although it still campaigns. A fix of the confirmation alone leaves that open, as the `spin` model and a test showed.
- **Fix:** the candidacy can gain no vote once the replica is verified. A leader commits an empty entry before it confirms, which the candidate lacks. A replica changes its vote nonce when it connects to a peer,
  and in a log with a spare it refuses a request with an earlier one.
- **Tests:** `TestForgottenVoteElectsNoLeaderAfterAConfirmation` and both cases of `TestForgottenVoteElectsNoDemotedSpare` elected a leader with the head 10 after 20 was committed.
- **Cost:** a confirmation waits for a sync on a quorum, and adds an empty entry for each start. `ReplicaStatus` has one more field. With a spare, a connection that opens during a vote can cost that election one more term. A leader or voter of an earlier release keeps the fault until it is upgraded.
