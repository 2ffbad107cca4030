# A deposed leader confirmed a delayed grant

- **Found by** an independent model tester, by reading `origin/epoch.go`. No run has shown a wrong answer from it.
- **Symptom.** In a test with a scripted log, an origin counted its epoch as just confirmed, 2 s after its claim and without any linearizable reply.
- **Cause.** A leader's provisional reply counted as a confirmation, because "a claim that succeeds shows that the state was current". That holds only for replies before the claim. If the result of the claim was
  delayed, a successor could claim and write, while a deposed leader's replies kept advancing the time. The origin then gave its rows too low an age, and had a new read lease. A stale read also needs an admission server that reaches only this origin.
- **Fix.** At the grant, the confirmation goes back to the first claim of that epoch, and no provisional reply advances it afterwards.
- **Tests.** `TestDelayedGrantIsNotConfirmedByADeposedLeader`.
- **Failed or rejected.** Ignoring every provisional reply would add a round trip of the log's quorum to each planned handover.
- **Cost and limits.** An origin that had to repeat its claim for long grants shares only after its next linearizable reply.
