# `status --wait` could not succeed while a spare was added

- **Found by** an independent model tester of the runbook.
- **Symptom.** After each restart of the procedure, the command waited for the spare, which starts last.
- **Cause.** The procedure put the spare into the operator's config file first.
- **Fix.** The procedure waits with the former file until the spare has started. `replace-log` no longer calls a spare a voter.
- **Rejected.** Skipping a spare that the log has never had. The command would then also succeed when the spare's host is misspelled, or has not started yet, and the operator would rely on a spare that does not exist.
- **Test.** The expected failure demanded that skip. `TestWaitCoversASpareOnlyOnceTheConfigFileHasIt` replaces it, and checks both waits of the procedure. Only the manual changed, so it passes on the earlier code too.
- **Also.** The manual had no procedure for taking a backup, and now has one.
