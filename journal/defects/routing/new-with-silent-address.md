# One silent address failed client.New

- **Found by** an independent model tester of the gateway.
- **Symptom.** New timed out although other addresses answered.
- **Cause.** It waited a fixed 1 s for an earlier address.
- **Fix.** That wait is at most a third of New's time.
- **Tests.** `TestNewSucceedsBesideASilentAddress`.
- **Cost.** None measured.
