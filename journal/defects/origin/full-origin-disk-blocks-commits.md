# A full disk hung the origin

- **Found by** an independent model tester of the log and the origin.
- **Symptom.** The origin reported ready while every write failed, and ignored SIGTERM.
- **Cause.** Pebble repeats a failed flush without end, and nothing cancels a commit that waits for it. The same held for opening the store, and for the temporary stores.
- **Fix.** The process exits with the cause if a flush or compaction fails while a commit or the start waits.
- **Tests.** `TestFullDiskEndsTheProcessInsteadOfBlocking`.
- **Cost and limits.** Misses stop until the origin is restarted with free space, as they already did after a failed WAL write.
