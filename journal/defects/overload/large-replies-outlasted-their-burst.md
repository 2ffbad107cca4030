# Large replies outlasted their burst, and bulk reads were refused

- **Found by** two independent model testers, of limits and of clients.
- **Symptom.** At 1 Gbit/s, one `LS.MGET` of 2,000 values of 1 MB made a gateway refuse every key for 12 s. With 40 nodes, a spike of 4 s was 0% to 5% answered and lasted 6 to 9.5 s longer.
  An idle gateway refused up to 86% of one connection's 30,000 pipelined `GET`s of 100 kB, and a gateway of 96 MiB refused 38% of two connections' `MGET`s.
- **Cause.** Nothing bounded the bytes that a gateway had asked for. A RESP connection started reads, and their timeouts, until its buffer memory was full, at 1 KiB each. The router's
  [window](expired-read-backlog.md) bounded each link alone, by the size of past replies, and nothing removed the replies that a wrong estimate had let in.
- **Fix.** Each queue on the path has a window in expected bytes.
  - `resp.readWindow` leaves a connection's commands unread while it awaits 4 MiB, or holds its part of the router's pending keys. Each loop keeps a mean size per family.
  - `router.regionWindow` applies a link's rule to the sum of a region's links. One link counts for at most a quarter and a stalled one for nothing, so a slow node blocks no other.
  - A size is known only after the reply, so a window can still be wrong. A connection whose expired replies have lasted two time constants, and will last two more, is replaced
    as for new credentials: after its last open attempt, so no write is cut off. The close discards both kernels' buffers.
- **Tests.** `TestRepliesToOneLargeBurstDoNotOutlastIt`, `TestSpikeOverManyNodesIsAnsweredAtTheLinksCapacity`, `TestPipelinesWaitForTheProxysPendingReads` and `TestReadsWithoutResultsDelayLaterCommandsOnlyBriefly` fail without it.
  `TestSlowNodeDoesNotFillItsRegionsWindow` and `TestNodeThatResumesKeepsItsConnection` guard the other side. The first test's mock node now accepts a redial, and the other region answers until then.
- **Failed.** The first version rerouted the reads that waited for the replaced connection, which moves an overload to another region. They are now refused.
- **A fault of the first fix,** found by an independent model tester: 64 misses of 500 kB took eight round trips to the origin, 2 s instead of 1. Each value from the origin now enlarges the connection's window by eight times its size,
  up to 32 MiB, and each other value takes as much back. Leaving misses out of the family's mean would let the second pass over the same keys flood the link.
- **Considered, not built.**

  | Option | Objection |
  | --- | --- |
  | Assume 1 MiB for each read | 16 reads in flight for values of 32 bytes. |
  | A slow start for each pipeline | Three round trips for 1,000 small keys, every time. |
  | The node refuses hits that have waited in its socket | Each node's send buffer still holds megabytes, and the node cannot tell a request's age. |
  | Repeat a refused read of a long pipeline | Other clients' reads still wait behind the first flood. |
  | Keep the bound on bytes during a silence | Forty misses of 100 kB that wait for the origin would stop a shared connection for a whole timeout. |

- **Cost.** A hash of the family for each RESP read that reaches the router. A loop's first pipeline of a family starts with 128 keys. One connection reads at most 4 MiB per round trip.
  One command still has one timeout, and a family whose values suddenly grow a thousandfold can overshoot once.
