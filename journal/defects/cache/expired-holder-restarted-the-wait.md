# A node that had moved twice stopped answering again

- **Found by** the simulation, in 1 of the first 300 seeds in which nodes exchanged addresses.
- **Symptom.** A node was ready after its second move, and seconds later refused every key for another 12 s.
- **Cause.** The node knew a handover by the highest epoch among its former holders, and waited whenever that changed. It falls when the later holder's lease ends first.
- **Fix.** Only a higher epoch, or one of another log, starts a wait.
- **Also found.** A moved node exited if a lagging replica first sent it a map without its name. Now only a node that has had the name exits.
- **Tests.** `TestExpiryOfTheLaterOfTwoFormerHoldersStartsNoWait`, `TestNodeThatNeverHadItsNameWaitsForIt`. A fifth of the simulation's seeds now exchange and reuse addresses.
- **Cost.** None.
- **Without the fix.** The mutant `nameSecondMove/expiryStartsNoWait` restores the earlier rule, and the first test fails.
- **The simulation's exemption.** A node that returns to an earlier address can see the map in which its name left it, and exit. That was excused for the rest of the run, and now is for one lease from the move.
  In 600 seeds that all reused addresses it happened once, after 0.55 s.
