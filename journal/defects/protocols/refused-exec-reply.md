# A refused EXEC shifted phpredis's replies

**Found by** an independent model tester of a shop application. After one refused read in `MULTI`, phpredis returned other products' prices.

**Cause.** The refusal was the whole `EXEC` reply. phpredis then sends `DISCARD` and does not read its reply.

**Fix.** The error is the command's element of the array, as in Redis. See also [aborted-exec-reply.md](aborted-exec-reply.md).

**Test.** The `MULTI` script in `resp/command_test.go`, and `TestFailedTransactionShiftsNoLaterReply` with five libraries. Both fail on the released code.

**Cost.** A program that reads the `EXEC` array must check its elements for errors.
