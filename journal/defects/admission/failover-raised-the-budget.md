# A failover raised the budget to a standby's former setting

- **Found by** two model testers, on real processes with origin replicas.
- **Symptom.** During a rolling change of `origin.budget` from 5,000 to 50, a takeover put 5,000 in force. It also ended a confirmed `lodestar budget 100`.
- **Cause.** Each activation compared the process's setting with the replicated one, and took any difference for a new change.
- **Fix.** A setting enters [the history](../../decisions/budget-history.md) at the revision of its process's start, so a later change remains. One that was no change at that start never raises the budget, whatever the standby's clock.
- **Tests.** `TestFailoverToAnOutdatedSettingKeepsTheLowerBudget`, `TestFailoverKeepsAChangeThatFollowedTheStandbysStart`.
- **Cost.** A raise in the file of a replica that starts empty, or with a store that has missed the setting before, waits for another replica's start with it, or for `lodestar budget N`. [A restart does not date it again](replica-restart-undid-a-lowering.md).
