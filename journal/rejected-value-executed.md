# A rejected value ran as commands

- **Found by** an independent model tester of the protocols.
- **Symptom.** Lines inside a rejected value were executed.
- **Cause.** The RESP loop's grouped reads parsed input that was being discarded.
- **Fix.** Discarded input is never parsed.
- **Tests.** `TestRepliesDoNotDependOnInputSplits`.
- **Cost.** None measured.
