# The audit's test never timed a change in Redis on starved cores

- **Found by** a full run beside other load. `TestAuditFindsOnlyInjectedValues` then failed twice more alone, at a load average above 100.
- **Cause.** Redis is timed only by a key that stays unchanged through its comparison. The test's slowest key changed every 3.7 s. In a failing run about 180 comparisons were in progress, at 30 a second, so each took about 6 s.
- **Not excluded.** e8156078 passed twice as that load fell, with one sample in 22 s. The unchanged test then also got five samples on the new code. Whether the new code's comparisons are slower on starved cores was not measured.
- **Fix.** The writer also inserts rows that it never changes. The assertions and timeouts are unchanged.
