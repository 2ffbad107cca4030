# A stall gave overdue commands a second timeout

**Found by** a model developer's test run on a loaded machine, in which `TestCommandsBehindATimeoutGetNoTimeoutOfTheirOwn` failed once, at request 1752.

**Cause.** That is the first command that waits for memory, as it was in each of 192 further runs, so the test had waited long enough. The commands behind a timeout got none of their own for 200 ms of real time. A loop that stalled for that long gave them a whole one.

**Fix.** The window shrinks only with the steps in which the connection can start operations, by at most 20 ms each. It still closes, so that an endless pipeline gets timeouts again.

**Test.** `TestOverdueWindowOutlastsAStallAndEndsWithFurtherTurns` stalls between the turns, and fails without the fix. The test that had failed is unchanged.

**Cost.** On a starved node, or behind a slow reader, the window lasts for ten such steps, however long they take.

## The same test under long pauses

With its process stopped for up to 0.7 s after every 2 ms, the test failed once in about 100 runs, at request 1345. It took 500 ms without a new request for the wait for memory, which a pause also gives. It now reads that state from the connection after each turn, with the same workload and checks.

## Other tests on one contended core

- `TestNoTaskIsLostWhenPollingStartsOrEnds` failed in 4 of 4 concurrent runs with the race detector. Polling starts at a rate that such a core cannot serve, so it never started, or the mock shed the load. The test now advances the router's clock itself, as the mock keeps up, and the mock does not shed.
- The Go client's test node had a data race between its TLS set-up and its shutdown.
- `TestSimultaneousCallers` failed in 1 of 60 contended runs: the client took its burst for a lasting overload, probably because its threads stalled in turn. With one thread, the same callers and checks passed 160 runs. That weakened the test and fixed nothing, so it was undone. The limiter [was fixed later](../routing/burst-taken-for-overload.md).
