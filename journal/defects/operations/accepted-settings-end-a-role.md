# check-config accepted settings with which a role exited

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `cache.memory = "128GiB"` and a budget above 10^8 passed the check, and then ended the node or the origin. `create-log` and `export` refused a new volume for its `lost+found`.
- **Cause.** The check had only lower bounds, and any entry made a directory non-empty.
- **Fix.** The check has both upper bounds, and `lost+found` does not count.
- **Tests.** Two cases of the configuration's error table, and `TestCreateLogAcceptsNewVolumes`, failed without it.
- **Cost.** None.
