# A write that a trigger undid was acknowledged

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** A soft-deleted key stayed, and `DEL` returned 1.
- **Cause.** Any decoded change of the key counted as the write.
- **Fix.** A `SET` needs an affected row. A `DEL` needs absence, in its own transaction and in the stream.
- **Test.** TestSkippedWriteIsNeitherRepeatedNorAcknowledged.
- **Cost.** One index lookup for each `DEL`.
