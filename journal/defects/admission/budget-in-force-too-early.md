# A lower budget was shown as in force while another origin read at the higher one

- **Found by** a model tester on real processes, for a successor that is given the lowering. The other cases came from reading and from the simulation.
- **Symptom.** `budget 60` returned while seconds still had 379 reads at the former origin.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A successor is given the lowering | Its second started before the predecessor's lease had ended. | It starts afterwards, since origin replicas. | `TestLoweringWaitsForThePredecessorsReads` |
| A copy starts with a lowering | An origin that had not reached the log counted as the only reader. | It no longer does. | `TestCopyPutsALowerBudgetInForceAfterItsPredecessorsReads` |
| A copy or standby lacks a raise | The raise applied before the log had it, and a single origin's added no record. | A raise waits for its record. | `TestRaiseThatAFailoverUndoesAddsNoReads`, `TestRaiseAppliesOnceTheLogRefusesEarlierCopies` |
| A cut-off replica is given the lowering | A standby may be active with the higher budget. | With standbys, a lowering is in force only once it is in the log, under a confirmed epoch. | `TestReplicaWithoutTheLogDoesNotPutALoweringInForce` |

- **Cost.** A raise takes a commit of the log. A starting origin shows no lowering as in force until it has reached the log.
