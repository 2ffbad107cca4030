# A refused EXEC shifted phpredis's replies

**Found by** an independent model tester of a shop application. After one refused read in `MULTI`, phpredis returned other products' prices.

**Cause.** The refusal was the whole `EXEC` reply. phpredis then sends `DISCARD` and does not read its reply.

**Fix.** The error is the command's element of the array, as in Redis. After `CLIENT CACHING YES` it stays the whole reply: the source of rueidis 1.0.80 releases the callers that wait for an `MGET` only if `EXEC` itself fails.

**Test.** The `MULTI` script in `resp/command_test.go`, which expected the old reply before. The phpredis reproduction passes; the other libraries were not run with a refused `EXEC`.

**Cost.** A program that reads the `EXEC` array must check its elements for errors.
