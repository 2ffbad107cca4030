# An owner without the log or admission blocked its keys

- **Found by** an independent model tester of clients' histories.
- **Symptom.** Ready nodes and the gateway refused a quarter of the keys for as long as one node was cut off from the log, while the budget was idle.
- **Cause.** The owner still answered forwards, with a refusal. The sender then asked other regions once, but counted the owner as busy, which kept the fill from admission. A refusal for lack of admission ended the fill.
- **Fix.** A node that has what the owner lacks treats it as unreachable for that round. It keeps the entry of the refusal for a marked-stale reply. A node without admission sends its own clients' misses through another node, and installs the result.
- **Tests.** `bypass_test.go` in `internal/cache`. `TestKeyThatOnlyAnOwnerWithoutAHeadHoldsIsMarkedStale` expected a stale value beside an idle origin; its origin now refuses.
- **Cost.** Keys that only the cut-off owner holds cost origin reads, as if it were dead. While admission is down everywhere, a miss costs one more message. `lodestar explain` shows the owner's refusal, not the bypass.
