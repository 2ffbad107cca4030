# A late hedge answered the read of another key

**Found by** the first cold restart of 0e7564a2 on 66 machines: 197 of 138M answers had another key's value and version, all from the two gateways of the restarting region, in bursts of 20 ms. No node stored a wrong value.

**Cause.** A read of a warming node that is late moves to another region. That step overwrote the read's second attempt without detaching it. A hedge used to start after 150 ms, long after that step, so there was never one to overwrite.
Since reads of a node that keeps stalling are hedged after one tick, there can be: the verdict must arrive while the link is healthy, which happens when another node's verdict expires. The hedge's reply then ended the operation a second time, after the gateway had reused it for another key.
An instrumented build confirmed it: 6 overwritten attempts, 16 replies to orphaned ones, and 13 wrong answers, in the same second on the same gateway. 774188c and 5d96ac2b hedge too late to have this bug.

**Why nothing found it.** It needs a warming node, several stalling ones, and replies slower than 40 ms. The stall scenarios have too few nodes for the limit on verdicts to bind, and the first two versions of the regression test passed: one answered at once, and one stalled both nodes all the time.

**Fix.** Only `setPrimary`, `setSecondary` and `promoteSecondAttempt` give an operation an attempt, and they detach the one that they replace. A late resident read that already has a hedge keeps it, and sends no third attempt.

**Test.** `TestLateReplyNeverAnswersAReusedOperation` reuses operations at once, under random stalls, delays, refusals and warming, and its nodes echo each key. It failed before the fix, and catches the mutant `replacedAttemptIsDetached`.

**On one machine.** The scenario `warming-stalls` finds it with `--fleet-executable` on 4 cores: 5 of 475,000 checked operations had another key's bytes, and the fixed build has none. Four simpler versions passed on the faulty build.
Five nodes that stall all the time never cross the limit on verdicts. A fifth that restarts every 1.6 s gets no resident reads, so it seldom has a verdict. Eight that take turns, each restarted at once, keep their verdicts and never leave the count at four.
Five crossings at a 150 ms round trip overwrote 5 attempts and gave no wrong answer; about 20 at 300 ms overwrote 30 and gave 15.
