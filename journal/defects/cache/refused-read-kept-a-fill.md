# A refused read kept a fill

- **Found by** a model developer, with the [restored bound](../tests/restored-fault-checks.md) on holds, on seed 9100866.
- **Symptom.** A fill existed without a waiter or a fetch, and counted an invalidation from before its first read.
- **Cause.** `Join` started the fill before it checked the limit on waiters. The empty fill lasted for a request timeout, so the refused reads of an overload could occupy every fill after its end.
- **Fix.** A read that cannot wait starts no fill. The only other caller of `startFill` advances its fill at once.
- **Test.** `TestReadRefusedAtTheWaiterLimitOccupiesNoFill`. The seed passes too.
- **Cost.** None.
