# With one log replica down, restarting another stopped the log

- **Found by:** an independent model reviewer of the project's history; it was a documented limit.
- **Symptom:** two of three replicas ran with intact disks, and nothing was committed until the third returned.
- **Cause:** a replica cannot tell whether its disk is old. It waited for a leader with a quorum without it, or for every other replica.
- **Fix, for a clean stop:** if one peer is silent, a stopping replica leaves Raft and sends the other a final status. That witness confirms the next run if its log covers the final position, and if no run in between can have been verified.
  Such a run needs a connection from the witness, or the witness's answer to the third replica. The witness counts both, and the final status echoes the count.
- **Tests:** `TestLogSurvivesCleanRestartsWhileOneReplicaIsDown` fails without the fix, and `TestWitnessConfirmsNoRunAfterAnUnseenOne` without either count. `TestRandomFaultsWithCleanStops` passed 1,500 seeds,
  after it had found a nil dereference in the new choice of a successor (`TestUnverifiedReplicaDrainsAtOnce`). On real processes, writes resumed 0.4 to 1.1 s after each of four restarts.
- **Cost:** two fields in a replica's status, and one round trip in such a stop. It applies to logs of three replicas, all of this release.

## Still open: a crash

`TestLogSurvivesCrashWhileOneReplicaIsDown` is an expected failure. Replicas A and B see the same messages and disks in two histories:

1. C dies. B crashes and restarts.
2. A is cut off from C, and later from B. B and C commit a write. C dies, and B restarts on a copy of its disk from before that write.

The second has one old disk, which the guarantees allow, and serving would prove a replaced price fresh. So A and B must wait in both, as long as B and C are a quorum.

Removing a silent C from the voters would end that, and was rejected without being built: a loss of A just as C returns would then stop the log, which today it survives. The way out is to start C, or
[replace it](../docs/operations.md#replace-a-log-replica), by which the operator declares C's disk the lost one.

An independent model tester showed two remainders. A replica that gets SIGTERM within 300 ms of the other's loss, or before it, has no witness, and waits for the lost one as after a crash.
