# A slow origin read was reported as an exhausted budget

- **Found by** an independent model tester of the fixes to admission.
- **Symptom.** With 2% of origin reads taking 1.5 s, a third of all misses were refused for a budget of which 0.2% was used.
- **Cause.** A waiter that needed a second read was queued again after its time had passed. Admission refused every expired lease for the budget, and the node then cut each miss's wait to 200 ms for a second.
- **Fix.** An expired lease is refused for the budget only if it was queued in time, found no permit, and did not wait through a restart of the origin. Otherwise it has timed out.
- **Tests.** `TestWaiterBehindSlowReadIsNotRefusedForTheBudget`.
- **Cost.** None.
