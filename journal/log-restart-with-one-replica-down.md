# With one log replica down, restarting another stopped the log

- **Found by:** an independent model reviewer of the project's history; it was a documented limit.
- **Symptom:** two of three replicas ran with intact disks, and nothing was committed until the third returned.
- **Cause:** a replica cannot tell whether its disk is old. It waited for a leader with a quorum without it, or for every other replica.
- **Built, and undone:** if one peer was silent, a stopping replica left Raft and sent the other a final status. That witness confirmed the next run if it had seen no event that could have verified a run in between.
  It passed 1,500 random seeds, and writes resumed 0.4 to 1.1 s after each of four real restarts. An independent model reviewer then got a wrong answer from it, 3 times of 3: the witness hangs and is replaced,
  the stopped replica is restored from a backup of that stop, and the old witness resumes and confirms it. `STRICT` returned a replaced value. Both processes see what they would see without the replacement, so no local check
  closes that. An expiry of the final status would, but adds an assumption about clocks to the log, and was not built. An outage is better than a wrong answer.
- **Kept:** the seeds found a nil dereference in the choice of a successor (`TestUnverifiedReplicaDrainsAtOnce`).

## Still open

`TestLogSurvivesRestartWhileOneReplicaIsDown` is an expected failure. Replicas A and B see the same messages and disks in two histories:

1. C dies. B crashes and restarts.
2. A is cut off from C, and later from B. B and C commit a write. C dies, and B restarts on a copy of its disk from before that write.

The second has one old disk, which the guarantees allow, and serving would prove a replaced price fresh. So A and B must wait in both, as long as B and C are a quorum.

Removing a silent C from the voters would end that, and was rejected without being built: a loss of A just as C returns would then stop the log, which today it survives. The way out is to start C, or
[replace it](../docs/operations.md#replace-a-log-replica), by which the operator declares C's disk the lost one.
