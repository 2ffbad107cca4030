# `verify-fleet` counts a no-op as a write (open)

- **Found by** an independent model tester.
- **Symptom.** After `lodestar budget` lowers a new fleet's budget, `verify-fleet` refuses with "holds 1 writes".
- **Cause.** A lowering commits a no-op record, and `checkOriginIsUnwritten` takes the committed index for a count of writes.
- **No fix was attempted and no test shows it,** for lack of time.
