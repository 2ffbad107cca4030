# A renamed row stayed fresh while another commit waited for a standby

- **Found by** a model tester of the PostgreSQL connector, on real processes.
- **Symptom.** A new partition lacked the key's replica identity, and its first commit waited for a synchronous standby. A later commit renamed a row, whose former key was then fresh in 76 of 76 reads, also with `STRICT`.
- **Cause.** pgoutput describes a partition once, with its first change. Only the transaction that carried the description was checked against it, once it was visible, and later commits overtake an invisible one.
- **Fix.** The decoder links the descriptions of all commits. The check of a transaction with rows takes every description up to its own that no check has taken yet. A change does not name its partition, so this cannot be narrower.
- **Elsewhere.** Columns, labels and missing keys are recorded for each transaction. A streamed transaction gets descriptions of its own, which count for others only from its commit.
- **Test.** `TestLaterCommitIsCheckedAgainstTheDescriptionInAnInvisibleOne`.
- **Cost.** The gap that an invisible commit would cause can start before that commit is visible.
