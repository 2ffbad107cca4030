# A starved Go client took one burst for an overload

**Found by** a model developer's [test run on a contended core](../overload/overdue-window-ended-in-stall.md). `TestSimultaneousCallers` had refusals in 1 of 60 runs.

**Cause.** Four late probes started the adaptive limit, on the assumption that a burst delays only one or two. If threads stall in turn, the callers of one burst start over any length of time. Two faults were of the same kind: the late probes of separate bursts added up, and a limit outlived any idle period, because only a probe ended it.

**Fix.** The limit also needs more than 100,000 keys to have been offered since the backlog was last empty or punctual. That does not depend on the scheduler. A call that finds no backlog ends an expired limit.

**Tests.** `TestSlowBurstsAreNoOverload` and `TestLimitOfAnOverloadExpiresWithoutCalls` use virtual time. Without the fix, 95,904 of a burst's 100,000 calls are refused. `TestSimultaneousCallers` again accepts no error, with all threads and with one. 60 further contended runs of it did not fail without the fix. `TestCallsAreRefusedOnlyWhileTheRunQueueStands` required a refusal after four late probes with 50,000 keys, which is this bug. It now requires it with 100,001.

**Cost.** A real overload is limited later. In three runs of 4 s on one core, with 240,000 pages of 24 keys offered, 3,265 to 4,167 pages were late, against 7 to 4,819 before. The pages in time were 98,000 to 118,000, against 77,000 to 130,000.
