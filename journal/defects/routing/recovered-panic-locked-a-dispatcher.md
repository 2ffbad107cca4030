# A recovered panic left a dispatcher locked

- **Found by** a model's review of the code. No reachable panic is known.
- **Symptom.** After a panic in a dispatcher's turn under `net/http`, or under a Go client's caller that recovers, every later request hangs while `/healthz` answers.
- **Cause.** Turns run in their callers' goroutines and hold a mutex. `rpc.Loop` ended the process on a panic for that reason, and `router.Executor` did not.
- **Fix.** Both defer `fatal.ExitOnPanic`. An application with the Go client ends too, as it did when the same turn ran in one of the client's own goroutines.
- **Rejected.** A deferred unlock, which the former expected-failure test asked for. Later turns would work on half-changed tables, and could give one key's reply to another.
- **Test.** `TestRecoveredPanicLeavesNoDispatcherLocked`, now in a child process.
- **Cost.** One deferred call per turn.
