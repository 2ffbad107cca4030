# A stall gave overdue commands a second timeout

**Found by** a model developer's test run on a loaded machine, in which `TestCommandsBehindATimeoutGetNoTimeoutOfTheirOwn` failed once, at request 1752.

**Cause.** That is the first command that waits for memory, as it was in each of 192 further runs, so the test had waited long enough. The commands behind a timeout got none of their own for 200 ms of real time. A loop that stalled for that long gave them a whole one.

**Fix.** The window shrinks only with the steps in which the connection can start operations, by at most 20 ms each. It still closes, so that an endless pipeline gets timeouts again.

**Test.** `TestOverdueWindowOutlastsAStallAndEndsWithFurtherTurns` stalls between the turns, and fails without the fix. The test that had failed is unchanged.

**Cost.** On a starved node, or behind a slow reader, the window lasts for ten such steps, however long they take.
