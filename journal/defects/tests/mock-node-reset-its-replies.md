# A mock node's reset discarded replies that it had counted

**Found by** a model tester's repeated runs of `TestRESPClientsResendReadsToAnotherNode` under the race detector, 16 at once. 3 of 300 failed at 5d96ac2b, one with 1,176 answers instead of 1,224.

**Cause.** The mock closed a connection with unread commands, which resets it. The client then lost replies in transit and rightly sent those reads again, so the mocks had counted more pages than the client had answers.

**Fix.** The mock closes only its sending side, and discards the remaining input. The test's check is unchanged.

**Test.** On three busy cores, 127 of 300 such runs failed without the fix, and none of 300 with it.
