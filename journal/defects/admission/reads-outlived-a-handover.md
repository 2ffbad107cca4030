# A paused replica's reads and its successor's exceeded the budget

- **Found by** an independent model tester, from a comment in `admission/suspension.go`: "the previous origin has exited". An origin replica has not.
- **Symptom.** In the simulation, the audits of two replicas together had more than the budget of 200 reads in one second.
- **Cause.** In a planned handover, the active replica suspended its shares and was paused for 560 to 600 ms, with reads still undecoded. Its successor resumed the shares, and admission started
  the window of those reads' permits. The predecessor then woke within its read lease of 800 ms and executed the reads, so each permit had two in one second.
  The total shows it only if the shares stay in their region, and a burst of misses starts as the predecessor wakes.
- **Fix.** With origin replicas, such a permit stays in flight for one more read lease. The successor also moves no resumed share until its predecessor's lease has ended, because another server would not know those reads.
- **A second case.** A successor put a pending lower budget in force one second after its activation. Its predecessor, whose admission server had not heard of the change, read at the higher rate until its lease ended:
  60 reads in a second with a budget of 5. That second now starts at the end of the lease.
- **Tests.** `TestLoweringWaitsForThePredecessorsReads`, `TestReadsThatOutliveAHandoverKeepTheBudget`, `TestResumedShareKeepsItsHolderWhileThePredecessorReads`.
- **Failed or rejected.** 25 handovers on real processes, with a pause or kill at a random instant and a saturated budget, did not show it. Resuming only the shares without an unanswered read would refuse
  every miss for 1.8 s whenever twelve reads are slow. A predecessor that stops decoding 200 ms after its suspension would cover the pause, but not a delayed read after an early claim.
- **Cost and limits.** A handover that leaves no read unanswered costs nothing more.
