# The simulated database kept a killed origin's row lock

- **Found by:** seed 11 of `TestConditionalWriteSeeds`, whose schedule moved with a change of the warm-up.
- **Symptom:** 20 s after the last fault, every write of one key was refused with "another transaction has locked the row".
- **Cause:** a conditional write locks its row in the in-memory database, and only the origin's own task unlocked it. The simulation killed the origin between the two. PostgreSQL ends a lock with its connection, so the fault was the model's.
- **Fix:** the lock belongs to the session, and ends with it. The other locks belong to the simulated application's transactions, which no fault kills.
- **Tests:** `TestRowLockEndsWithItsSession`, and that seed, which failed before.
