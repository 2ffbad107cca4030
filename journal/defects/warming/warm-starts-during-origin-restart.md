# `warm` failed if it started while the origin restarted

- **Found by** the `warm-faults` scenario on a loaded machine. Model reviewers noted that the [scenario had been changed](../tests/restored-fault-checks.md) instead of the command.
- **Symptom.** The command exited at once with "connection refused", although it survives the same restart a moment later.
- **Cause.** Its first call to an origin was the only one that it did not repeat.
- **Fix.** It repeats that call for a minute, or a shorter `--timeout`, and shows the cause. A refusal, such as of an unknown family or a token, still ends it at once, as does a fleet whose map it cannot get.
- **Test.** `TestWarmCommand` kills the origin, starts the command, and restarts the origin. It fails without the fix, with and without shards.
- **Cost.** With an origin that stays down, the error comes after a minute. The default `--timeout` of 10 minutes is not used, because the command is documented to fail if a shard is down.
