# Reads between pipelined writes each took a round trip

**Found by** an independent model tester of the [fix for the order of writes](pipelined-write-overtaken.md), of which this was a regression. 80 ms from the origin, `SET k`, `GET k`, `SET k` for 50 keys failed 118 of 150 commands.

**Cause.** The second write waited for the read, which waited for the first write's acknowledgement. All later writes to the shard waited behind it.

**Fix.** Such a first write asks for the key's state at its version, and that state answers the reads. It is the written value, unless PostgreSQL stored another, which the acknowledgement then carries, also through a relay. The second write need not wait. Two conditions apply:

- The reads arrived before the first write was sent. Its commit is then within each read's interval, so the answer is also strict and monotonic. A later read goes to the node as before, and delays the writes for at most one round trip from its own arrival.
- An earlier such write has just returned a state. Otherwise a pipeline's reads would be refused whenever the origin is down, or of an earlier release.

**Rejected, not built.** The written bytes alone are wrong if the database rewrites them. A read at the node after both writes sees the second.

**Tests.** `TestIndependentKeysOfAPipelineShareRoundTrips` was an expected failure. The files `written_state_test.go` cover each layer, and `TestRandomSchedules` has 12 further seeds with states. With PostgreSQL, rewritten values and 80 ms, the 50 keys had 136 errors before. They now have none, and take 0.4 s, or 0.8 s through a relay.

**Cost.** A read is refused if its write fails, or returns no state, after the next write was sent. While each first write fails, each still takes a round trip. These reads are not in `lodestar_reads_total`. Writes and their acknowledgements have new fields, which earlier releases are not sent. A pipeline of dependent commands still takes several round trips: through a relay in a third region, 551 of 1,500 random commands on 10 keys were refused, and none without the relay.

## A fault of this fix

An independent model tester had the read refused at every retry, on an idle fleet. A state from one key let all writes overtake, but none exists for a row with an unchanged TOAST column, or for a rewritten value at an earlier origin. An invalid first write had the same effect.

A RESP server now remembers, for 10 minutes, up to 4,096 keys whose write was invalid or had no state. It overtakes none of their reads. A first version remembered the whole family, and the tester showed that one TOAST row then made the pipelines of all other rows time out. The tester's script, which writes its keys first, has 0 refusals in 20 pipelines of each variant. `TestReadBehindAWriteThatNeverReturnsAStateIsAnsweredAtItsRetry` covers it.

**Rejected, not built.** Excluding every family that can have a TOAST column would bring the round trips back for nearly all JSON values. A query in the write's transaction would run with the writer's settings, and before deferred triggers, so its bytes could differ from the version's.

**Open,** with expected failures in that test and in `TestKeysWithoutAStateShareRoundTrips`. The read of such a key can be refused while the server does not know the key. Once it does, each such key takes a round trip again.
