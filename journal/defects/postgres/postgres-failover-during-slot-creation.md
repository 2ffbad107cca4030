# The origin missed a failover while it created its slot

**Found by** an independent model tester, with two failovers in a row.

**Symptom.** All reads were refused for as long as the replaced server hung.

**Cause.** The creation waits for open transactions, so it has no timeout, and every check of the server started after it.

**Fix.** Probes run beside it. They end the session if any host shows a later timeline or a second primary, or if the server has not replied for 10 s. A timeout would have restarted the wait behind each long transaction. Every other statement before the first marker has one.

That alone still failed the tester's script: the origin followed the third server, but awaited the hung one, which it had never recorded as its primary. It now does so before the creation, and asks the awaited hosts.
A former primary used to stay exempt only if each had streamed its timeline, which the origin could miss. It suffices that each replied as a standby beside it, since that orders the promotions.

**Cost.** One login a second at each host, and one more at the primary, during the creation. A silent awaited host delays its start by 4 s.

**Tests.** `TestFailoverDuringTheCreationOfTheSlotIsFollowed`, `TestSecondFailoverDuringTheCreationOfTheSlotNeedsNoWithdrawal`.
