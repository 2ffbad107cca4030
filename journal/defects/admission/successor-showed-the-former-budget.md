# A successor showed the former budget as in force

- **Found by** a model tester, on real processes with origin replicas. No release had replicas, and no excess read was seen.
- **Symptom.** 10 s after `lodestar budget 100`, a successor printed and audited 2,000 for 1.9 s.
- **Cause.** `settings.ceiling` falls after the lowering's record. Only a record carries the settings to the standbys, and an idle fleet had no further one.
- **Fix.** With standbys, saving a lower ceiling requests a record. The status has `is_budget_awaiting_log` until the log has it, so the command waits for it.
- **Test.** `TestSuccessorStartsWithAConfirmedLoweringInForce`.
- **Cost.** With standbys, a lowering adds a second no-op record, and its command takes up to a tick of 100 ms and a commit longer.
