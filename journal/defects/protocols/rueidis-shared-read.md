# A late DoCache got a replaced value

**Found by** a model reviewer of the journal, and then reproduced. While one reply was delayed, a `DoCache` that began 2 s after a write returned the value before it.

**Cause.** rueidis gives the reply of one `DoCache` to each caller that arrives before that reply. Making the read `STRICT`, the earlier remedy, bounds the age only by the round trip, which a pause or a partition makes as long as it lasts.

**Fix.** Each command after `CLIENT CACHING YES` is rejected with an error that names `DisableCache`. With that setting, which the manual already asked for, `DoCache` is a plain read. The code that failed several replies as one group had no other user, and is gone.

**Rejected.** An invalidation message: in rueidis 1.0.80 it skips pending entries. A reply that serves only the first caller: the same array both answers it and releases the others. Refusing `CLIENT TRACKING` would also stop programs that never call `DoCache`.

**Test.** `TestRueidisLateCallerGetsNoReplacedValue`, which failed without the fix. It replaces the test that such reads are strict.

**Cost.** A program that calls `DoCache` must set `DisableCache`.
