# A full or closed standard error hung or killed a process

- **Found by:** an independent model tester, from field reports of other systems.
- **Symptom:** with a full pipe, a node answered nothing and ignored SIGTERM, while `/healthz` stayed 200. With a closed pipe, any role died of SIGPIPE at its next record.
- **Cause:** records were written on the caller's goroutine, often the event loop's, and Go ends a process that gets EPIPE on descriptor 2 unless it handles SIGPIPE.
- **Fix:** records and the final error message pass through a queue of 256 KiB with its own goroutine. A caller waits for the write, so that a crash loses no record, but at most 20 ms for each stall. Servers handle SIGPIPE.
- **Tests:** `TestBlockedOutputDelaysCallersOnceAndKeepsWholeRecords` and `TestServerSurvivesFullOrClosedStderr`, which fails in both cases without the fix.
- **Failed attempts:** none.
- **Cost:** records beyond the queue are dropped and counted. An exit waits up to 500 ms for the output. The stack trace of a panic is still written directly.
