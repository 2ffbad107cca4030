# Admission took 10 s to exit

- **Found by** an independent model tester of the log and the origin.
- **Symptom.** With origin reads of 12 s, the exit took 10 s against the documented 1 s.
- **Cause.** The drain waited for every waiter, and those of a read in flight last 30 s.
- **Fix.** After 800 ms the server declines its remaining waiters. The exit took 0.80 s.
- **Tests.** `TestDrainDeclinesTheWaitersOfASlowRead`.
- **Cost and limits.** Another server reads those keys again.
