# A write of an earlier session could land late

**Found by** an independent model tester of the documented limits.

**Symptom.** A write that was held up on an abandoned connection overwrote a later acknowledged one.

**Cause.** A new session ended every earlier backend but the writer, so as not to interrupt a wait for a standby.

**Fix.** It ends earlier writers unless they wait for a standby, and refuses writes until all have exited. Reads go on.

**Tests.** `TestWritesWaitForTheWriterOfAnEarlierSession`.

**Cost.** Writes are refused while such a backend is stuck. A writer of another role is not seen.
