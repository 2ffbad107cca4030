# The longest timeout expired after 160 ms

- **Found by** an independent model tester of the clients.
- **Symptom.** With `Timeout: math.MaxInt64`, every slow operation timed out.
- **Cause.** The deadline overflowed. A context's deadline was already capped.
- **Fix.** The router caps its timeout at 73 years.
- **Tests.** `TestLongestTimeoutDoesNotExpire` failed without it.
- **Cost.** None.
