# An origin that was cut off from the log reported ready

- **Found by** an independent model tester of the runbook.
- **Symptom.** The origin refused every miss and write, but `/readyz` was 200, `status --wait` succeeded, and no alert could fire.
- **Cause.** Readiness used `CheckReady`, which stays nil once the origin has been verified. Reads use `CheckConfirmed`.
- **Fix.** `CheckAvailable`, which feeds `/readyz`, the metric and the status, uses `CheckConfirmed`.
- **Elsewhere.** A standby's readiness already needs the log. An admission server stays ready beside such an origin: it passes on the origin's refusals, and no message tells it the cause.
- **Test.** `TestOriginWithoutTheLogIsUnavailable` was an expected failure.
- **Cost.** An election that outlasts the origin's read lease now shows in its `/readyz`.
