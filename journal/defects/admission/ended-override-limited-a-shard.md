# An ended override kept a shard low through every restart

- **Found by** a model tester, on real processes with two shards.
- **Symptom.** Shard 0 started with 200 instead of 2,000, `lodestar budget 50` followed, and the file was reverted. The parts stayed 1,000 and 25 after every origin had restarted twice.
- **Cause.** The other shard's setting never changed, so its limit on reports, `authorizedBudget`, kept the part of an override that [the history](../../decisions/budget-history.md) had ended.
- **Fix.** A start raises that limit to its own setting, unless the history has an override of that setting. The budget still follows the history, so the report of the reversal may precede or follow the start.
- **Rejected.** Raising the limit at the report: two reports with a cache node's key would then end an operator's lowering at once.
- **Test.** `TestStartAuthorizesItsSettingOnceAPeerHasEndedTheOverride`.
- **Cost.** After a report of another setting and then a restart or takeover, reports can raise a shard to its own `origin.budget`.
