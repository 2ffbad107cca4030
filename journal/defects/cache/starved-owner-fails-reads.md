# A restarting node that was short of CPU failed other nodes' reads

- **Found by:** a model audit, from a flaky rolling-restart test. The last cause came from a simulated seed.
- **Symptom:** with the restarted node at nice 19 beside two busy loops, 13 of 6,055 reads through the other nodes timed out.
- **Causes:**
  1. A fill waited 500 ms for a silent owner, but each pong started that time again.
  2. A late handshake became the link's round trip, after which stalls of that length were not detected.
  3. The owner's late refusal ended a fill that had already gone on to admission.
  4. A fill that had gone to admission ignored the owner's return, so one origin read of 3.5 s refused a resident key for that long.
- **Fix:** one deadline per waiting read. An owner that stalls during the wait, or whose round trip is itself a stall, gets 500 ms or half the request timeout in all,
  and then counts as unreachable. A fill that waits for admission also asks an owner that has returned.
- **Tests:** `TestStarvedOwnerFailsNoReadOfOtherNodes` (36 of 60 cases failed before) and `TestSlowOriginReadDoesNotHideAnOwnerThatHasReturned`. On real processes, two starved restarts
  each in fleets of one and three regions failed none of 32,031 reads.
- **Failed attempts:** stopping the node with SIGSTOP for 100 to 450 ms at a time did not show it on real processes. Fixing the first cause alone changed nothing for a node that is starved from its start.
  A deadline for every forward was rejected: behind a slow origin, it would double the fetches.
- **Cost:** up to one origin read, within the budget, for a key that only the starved node holds.
- **Unchanged:** a node that has started and then reports an overload still sheds reads, and they do not move to other regions.
