# A rejected command in MULTI shifted phpredis's replies

**Found by** an independent model tester of the fixes. After a `SET` or an oversized key in `MULTI`, phpredis's `RedisCluster` returned other products' prices, or `false` for every key.

**Cause.** The [earlier fix](refused-exec-reply.md) covered only errors at run time. A command that was rejected when queued got an error, and `EXEC` got `EXECABORT`. phpredis loses its position after either. Redis does the same, but rarely, because it accepts writes.

**Fix.** Every command in `MULTI` gets `QUEUED`, and `EXEC` always gets an array. After a rejection no command runs, and the first error fills every position. The transaction keeps only that error and a count, and the array is sent as the client reads. The exception is a transaction after `CLIENT CACHING YES`, for which rueidis needs `EXECABORT`.

**Test.** `TestFailedTransactionShiftsNoLaterReply` runs five libraries. Without the fix it failed for phpredis. `TestFailedTransactionsReplyMayExceedTheBudget` covers the memory.

**Cost.** This differs from Redis: ioredis and phpredis now report the error in the elements, which a program must check. A `MOVED` inside `MULTI` is an element too, which libraries may not follow.
