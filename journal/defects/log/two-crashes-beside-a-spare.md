# After two crashes beside a spare, the log needs both replicas back

**Found by** a model tester, on real processes. Two regular replicas crashed 1 s apart, and one returned on its intact disk. No write succeeded for 30 s, although the manual said that the log waits "until either returns". With a round trip of 100 ms, a second crash 5.01 to 5.39 s after the first had the same effect.

**Cause.** The spare is still a learner, so the voters are those of a log of three. The restarted one must hear the other crashed voter, as in [the undecidable case](log-restart-with-one-replica-down.md#what-remained-open).

**Open.** The log is unchanged, because [a fix would break another promise](../../decisions/impossible-guarantees.md#three-of-four-log-replicas). The manual now states the rule and the window. The known issues list this stop and that of [the dead spare](../../decisions/log-model.md#who-must-wait-for-a-dead-spare).

**Tests.** `TestLogResumesWhenOneOfTwoCrashedReplicasReturnsBesideASpare` and `TestRegularReplicasElectALeaderWithoutTheSpareThatVoted` are expected failures. Both require that the log resumes once the last replica returns.
