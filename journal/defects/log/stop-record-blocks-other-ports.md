# After a clean stop, `up` on other ports never started

- **Found by:** a model tester, on real processes of 5d96ac2b.
- **Symptom:** after a plain SIGINT and another `--base-port`, one log replica reported that its witness had moved, and the others waited for it.
- **Cause:** the replicas of a stopping fleet exit one after another, so one can save a stop record. Only a process at the witness's address could end that record.
- **Fix:** the [evidence of a witness's end](../../decisions/log-redundancy.md#when-has-the-witness-ended) is its directory lock or its last file, at any address. That change was made for moved DNS names, and this case had no test.
- **Test:** `TestStoppedLogResumesAtOtherAddressesWithoutAWait` fails if the lock counts only at the same address. 25 real restarts on alternating ports became ready.
- **Cost:** none. A record that 5d96ac2b wrote still needs the witness's address for one start.
