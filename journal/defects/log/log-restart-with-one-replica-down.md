# With one log replica down, restarting another stopped the log

- **Found by:** an independent model reviewer of the project's history; it was a documented limit.
- **Symptom:** two of three replicas ran with intact disks, and nothing was committed until the third returned.
- **Cause:** a replica cannot tell whether its disk is old. It waited for a leader with a quorum without it, or for every other replica.
- **Built, and undone:** if one peer was silent, a stopping replica left Raft and sent the other a final status. That witness confirmed the next run if it had seen no event that could have verified a run in between.
  It passed 1,500 random seeds, and writes resumed 0.4 to 1.1 s after each of four real restarts. An independent model reviewer then got a wrong answer from it, 3 times of 3: the witness hangs and is replaced,
  the stopped replica is restored from a backup of that stop, and the old witness resumes and confirms it. `STRICT` returned a replaced value. Both processes see what they would see without the replacement, so no local check
  closes that. An expiry of the final status would, but adds an assumption about clocks to the log, and was not built. An outage is better than a wrong answer.
- **Kept:** the seeds found a nil dereference in the choice of a successor (`TestUnverifiedReplicaDrainsAtOnce`).

## What remained open

Clean stops and a spare were [built later](../../decisions/log-redundancy.md). The crash is still open.

`TestLogSurvivesRestartWhileOneReplicaIsDown` is an expected failure. Replicas A and B see the same messages and disks in two histories:

1. C dies. B crashes and restarts.
2. A is cut off from C, and later from B. B and C commit a write. C dies, and B restarts on a copy of its disk from before that write.

The second has one old disk, which the guarantees allow, and serving would prove a replaced price fresh. So A and B must wait in both, as long as B and C are a quorum.

That proof needs a quorum that consists only of down replicas and one restarted replica. It covers no more than that:

| Replicas | Down | Then | The log | Why |
| --- | --- | --- | --- | --- |
| 3 | 1 | One crashes | Waits | Undecidable from messages and data directories, as above. |
| 3 | 1 | One stops cleanly | Waits | Unbuilt. The stop rules out the second history, unless the witness was replaced. Ruling that out needs the expiry, and so clocks. |
| 3 | 1, for long | One restarts | Waits | Unbuilt. The leader could have removed the silent voter first. A loss of A just as C returns would then stop the log, which today it survives. |
| 4 | 1 | Any restart | Waits | Unbuilt. Each quorum of three includes a running replica with a current disk, so hearing all but one would do. The rule asks for all. |
| 5 | 1 | One at a time crashes or stops | Continues | The other three are a quorum, and their leader confirms it. |
| 5 | 1 | Two or more restart at once | Waits | Unbuilt, as with four, if at most one disk may be old. Undecidable if two may. |
| 5 | 2 | One crashes | Waits | Undecidable: those three are a quorum. |

An independent model reviewer pointed out the case of five. `TestFleetWithFiveLogReplicasSurvivesRestartsWhileOneIsDown` shows it on real processes, and `TestLogOfFiveReplicasSurvivesRestartsWhileOneIsDown` in simulation.
With regions 60 ms apart, a write and a `STRICT` read finished within 0.5 s of each of eight restarts. The other rows of four and five replicas follow from the rule, and were not run.

### Why a clean stop is not enough

A copy of B's directory from after a clean stop equals that directory, so no mark in it shows that B has not run since. Only A can know that. But A and B see the same in these histories:

1. C is down. B stops cleanly. A pauses. B starts, and A resumes.
2. C is down. B stops cleanly, and is backed up with its config file. A pauses. B and C start, the operator replaces A, and the three commit a write. B is restored from the backup, and the old A resumes.

In the second, A's replacement has rejoined before B is rolled back, so the guarantees allow it. Serving would prove a replaced value fresh. The remaining designs each give up something that holds today, so none was built:

| Design | What it gives up |
| --- | --- |
| A's evidence expires, and a replacement waits that long | The log's safety would depend on A's clock counting the pause. |
| B's stop first removes C from the voters | Nothing is gained: a log of two also lets the operator replace A, which is the second history again. |
| B's stop first makes A the only voter | The loss of A's disk alone would need `create-log`, which empties every cache. |

With three, the way out is to start C, or
[replace it](../../../docs/operate/operations.md#replace-a-log-replica), by which the operator declares C's disk the lost one.
