# Three mutants survived after unrelated fixes

Found by the stage `mutants` at bd0cbe4b.

| Mutant | Cause | Change |
| --- | --- | --- |
| `skippedColumnIsNoValue/change` | The fix for padded keys added a second guard, which masked it. | It removes both guards. |
| `upgradeCountsNoCascadingHost` | The first view of the primary now records the senders that the mutant drops. | The test also checks the set before that view. |
| `simulatedSidecar/headReadIsStrict` | The fixes redrew the simulation's schedules, and none of the 40 seeds exposes it any more. | Removed. `sidecar/headReadIsStrict` has the same edit, and a deterministic test. Nothing now shows that the simulation would find this fault. |
