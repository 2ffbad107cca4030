# phpredis returns false for a refusal, as for an absent key

**Found by** an independent model tester of the clients, with PostgreSQL stopped.

**Cause.** `RedisCluster` returns `false` for an error reply, and leaves its text in `getLastError()`. The tester confirmed that the server's reply is the documented `RETRYAFTER`.

**Result.** This is the library's way to report errors, so the server is unchanged. The clients' page now gives the check that the compatibility tests' PHP driver uses.

Another independent model tester showed that a later element of a cluster `MULTI` clears the error. That driver accepts no `false` from `EXEC`, and the page now says to read such a key again.
That tester named two changes of the server, which were not built because they alter every client's replies: a refusal in every element of `EXEC`, and the prefix `CLUSTERDOWN`, at which `RedisCluster` throws.
