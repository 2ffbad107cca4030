# A native read returned another key's value

- **Found by** an independent model tester of the source.
- **Symptom.** It showed on blocking sockets.
- **Cause.** New input was read over keys that awaited their lookup.
- **Fix.** Pending keys are not overwritten, and both servers' tests run on both kinds of socket.
- **Tests.** `TestInputIsNotOverwrittenWhenOutputDrainsDuringATurn`.
- **Cost.** None measured.
