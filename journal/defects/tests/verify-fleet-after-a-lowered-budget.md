# `verify-fleet` counted a no-op as a write

- **Found by** an independent model tester.
- **Symptom.** After `lodestar budget` lowered a new fleet's budget, `verify-fleet` refused with "holds 1 writes".
- **Cause.** A lowering commits a no-op record, and `checkOriginIsUnwritten` took the committed index for a count of writes.
- **Fix.** The store counts the no-op records that precede its first write, and the check subtracts them. `export-share` also requires index 0, but of the offset that `init` printed, which no lowering changes.
- **Test.** `TestVerifyFleetAcceptsALoweredBudget`.
- **Cost.** One marker in the store, which earlier releases ignore, and one metric.
