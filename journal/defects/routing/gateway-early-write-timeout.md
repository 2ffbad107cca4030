# A gateway ended writes early

- **Found by** an independent model tester of the gateway.
- **Symptom.** Healthy writes were UNKNOWN up to 50 ms early.
- **Cause.** Each tick expired the deadlines before the next one.
- **Fix.** Passed deadlines are checked every 10 ms while writes are pending.
- **Tests.** `TestWriteIsUnknownOnlyFromItsDeadline`.
- **Cost.** None measured.
