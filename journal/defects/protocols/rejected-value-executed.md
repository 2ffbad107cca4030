# A rejected value ran as commands

**Found by** an independent model tester of the protocols. Lines inside an oversized value were executed, and later replies belonged to other commands.

**Cause.** The loop's grouped reads parsed new input without the slow path's check for an active discard.

**Fix.** `input.getUnexecuted`, from which every parser takes its bytes, returns nothing during a discard. The error for a long command name no longer depends on how the input is split.

**Test.** `TestRepliesDoNotDependOnInputSplits`, for RESP and the native protocol, with and without TLS. The RESP test failed without the fix.

**Cost.** One branch per parse.
