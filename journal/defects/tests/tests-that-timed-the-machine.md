# In-process tests failed on a slow or pausing machine

## `TestRandomSchedules` of the RESP server

- **Found by:** CI on a slower machine, under the race detector: `bulk string of 300007 bytes: ... i/o timeout` after 60 s.
- **Wrong guess:** a reply that stops within a value suggests a lost wake-up after a partial write.
- **Cause:** the test's client had one deadline of 60 s for its whole connection. A seed with large values allocates about 950 MB, nearly all in the test itself,
  and the race detector maps new shadow memory for each allocation. Seed 11 takes 0.6 s without the detector, 30 s with it on four idle cores, and 48 s on two busy ones.
- **Proof:** on one busy core, seeds 1 and 11 failed with the same message. They had read 350 and 373 of 400 replies, the last one less than 7 ms before the deadline.
- **Fix:** the client renews its deadline for each read and write. The test also sets the stall timeout so high that its periodic check, which wakes a blocked
  connection, cannot hide a lost wake-up. 1,440 runs of the seeds passed that way on two busy cores, half on each kind of socket.

## The others

**Method:** the test executables ran repeatedly on four shared cores. About 80 at once were stopped with `SIGSTOP` for 0.2 to 2 s at random intervals. 11 to 16 at once ran under the race detector, without pauses.

| Test | What it depended on | Fix |
| --- | --- | --- |
| The operator's commands against mock processes | A reply within the status client's 1 s | An in-memory transport, on virtual time |
| `TestEnforceBoundsCPUTime` | 20 ms of CPU within 2 s, and no late signal | It waits until both bounds hold, and the upper one is twice the share instead of three times |
| The HTTP, native and connection-limit tests | One deadline for a whole connection, as above | The same wrapper, `frontendtest.StallLimitedConn` |
| `TestPendingWritesLeaveMemoryForReads` | That 400 writers are no overload. Under the race detector on busy cores, its read was shed in 2 of 2 runs. | Tests of other rules that have many connections use a shedder that stays idle |
| The RESP tests of an aborted drain | A reply within the 500 ms before the server disconnects | They replace that delay |
| `TestFullDiskEndsTheProcessInsteadOfBlocking` | 60 s for all commits, which take 30 s under the race detector. It was found by its duration. | 60 s for each commit |
| The exports that a failover interrupts | 5 s of real time, in a test on virtual time | A minute, since it only ends a hang |
| The connector suite's large transactions | 60 s. Under the race detector, Pebble records a stack for each read, and they take 15 times the CPU. 3 of 5 runs on busy cores failed. | Five times that timeout, only under the race detector |
| The connector suite's writes and exports | No refusal, which a pause of 2 s causes | A batch that was wholly refused, and an export that could not start, are repeated |
| `TestSimultaneousCallers` on one thread | Its mock nodes wait for that thread behind 50,000 callers, and count as dead after 5 s. Under the race detector the callers take 3.5 s, and 7 of 11 runs on busy cores failed. | A sixth of the callers, only under the race detector |
| The status page's browser tests | A start within 30 s. Their option for 2 minutes applied only to a WebSocket, and the library uses a pipe. | The option for a pipe |
| `TestRemovedAuthorityKeepsOnlyReauthenticatedConnections` | No pause of 1 s during its first dial | It repeats that dial once after a timeout |

More load does not always find more. `TestSimultaneousCallers` passed 18 of 18 runs at a load that made the client's ticks late too, because the client discounts its own pauses.

**Afterwards,** 44 packages passed 1,526 runs under the race detector and 4,771 without it, 13 at once on four shared cores.

**Not changed:** eight tests reached timeouts of 10 to 60 s only when they ran for about 1% of the time. `TestSlowReaderOfALargeBatchIsNotClosed` failed once at about 10%,
where its client really was too slow for the server. The product's timeouts of 1 and 2 s still apply to the reauthentications in the last test of the table.

## A write behind large transactions

`TestLaterChangesOvertakeTheBacklog` failed once on three contended cores. Its write followed 40 MB of changes, which took over 2 s to decode, so it was rightly unknown.
It now waits until a strict read of another family has passed those transactions, which stay in the paused backlog. `TestSkippedDeleteOfARowInTheBacklogIsNoTombstone` does the same,
because it expects an unknown write, and a slow stream would have hidden its mutant. The four mutants of both tests are still caught.

## A standby behind a slow link

`TestSlowLinkToAStandbyHidesNoPromotion/750ms` failed once under the race detector on busy cores, and once in 12 markers of a trial. It expected every marker within 2 s.
The origin has one query in flight to each standby, so a marker waits for that one and its own: 1.5 s. If the standby has not flushed the marker when the second arrives, a third makes it 2.25 s.
**The product is unchanged, and the check is weaker at that delay:** it waits for a marker in time, and checks the promotion as before. A new case of 250 ms has the strict check, and the manual states the limit.
Overlapping queries would remove the limit, and are unbuilt. An independent model reviewer objected to the weaker check, which 5d96ac2b met, so the limit is a known issue.

The mutant `archiverIsNoStandby` survived in the same run. Its archivers are paused, and a sender now counts only once it has flushed a recent marker, so the test caught it by chance. The test now reads the list of senders itself.

Two mutants of overtaken commits survived there too, and in 7 of 7 repetitions. That was no matter of timing: the set-up had begun to give their table `REPLICA IDENTITY FULL`, so their tests' update was no longer an invalidation. The tests now pin an index, and catch both in 8 of 8 runs.
