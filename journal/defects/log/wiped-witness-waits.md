# A witness that restarted in a new directory kept the log waiting

- **Found by:** a model developer, who checked the [evidence of a witness's end](../../decisions/log-redundancy.md#when-has-the-witness-ended) against a wiped restart. No release had the fault.
- **Symptom:** the stopped replica waited 5.5 minutes, although the witness had restarted on its own machine.
- **Cause:** both proofs depended on the witness's directory: its lock, which names the inode, and its last file.
- **Fix:** a replica also locks its address in its network namespace. A successor with that lock proves that the witness has ended.
- **Tests:** `TestWitnessIsReplacedAtOnceInANewDirectoryOfItsMachine`, and on real processes `TestWitnessRestartsInANewDirectoryWithoutAWait`.
- **The moved name, on real processes in network namespaces:** a former witness of 5d96ac2b led with the head 3 after 8 was committed. Now the successor waits for the stop's expiry, and the former witness gets no quorum.
- **Cost:** one abstract socket, and one field in the status and in the stop record.
