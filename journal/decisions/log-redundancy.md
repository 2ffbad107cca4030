# The log with a replica down: witnesses and the spare

A restarted replica cannot tell whether its disk is old, so it waited for a leader or for every peer. With one of three down, any restart stopped the log, and
with it every read. [An earlier attempt](../defects/log/log-restart-with-one-replica-down.md) was undone after a wrong answer. It also proves that a *crash* in that
state is undecidable. So there are two mechanisms: a witness for clean stops, and a spare that ends the state.

## Options for the clean stop

A is the running replica, B the one that stops, and C is down. Only the last was built.

| Option | Why not |
| --- | --- |
| A mark in B's directory | A copy of the directory has the same mark. |
| Remove C from the voters | The loss of A's or B's disk then blocks the log even after C returns. Forcing the survivor on reopens the earlier wrong answer. |
| A's evidence expires | The log's safety would rest on a clock, and one constant would bound both a restart from above and a replacement from below. |
| A witnesses the stop, and cannot be replaced meanwhile | Chosen. It gives up only a replacement while all three are down. |

## The witness

B leaves Raft, and asks A to hold its stop under an ID that A has offered. After A's answer, B saves a record with that ID, its term and its last position.
The next run presents the ID, and A gives the stop to that one run. Each rule excludes one history, and has a test and a mutant:

| History | Rule |
| --- | --- |
| B runs and commits with C, and is restored from a copy of the stop. | A gives a stop to one run. |
| A run of B hears A and C, but A does not hear it. | A's status does not count for B while A holds the stop. |
| C leads with A's quorum, and confirms a run that A does not hear. | C's first Raft message ends the stop. |
| B's request arrives again, after a later run. | Each offer is accepted once. |
| A copy has the record, and older segments. | The run must reach the recorded position, not its own. |
| B is confirmed by a leader between its request and its exit. | A stopped replica stays out of Raft. |
| A hangs and is replaced, B is restored, and A resumes. This broke the earlier attempt. | With a record, B hears no replica at another address in A's place. |
| As before, but A's replacement has a copy of A's directory, so it and C commit without B. An independent test got two quorums. | B also sends no status to anyone then. |

The last two rules are what the earlier attempt lacked. The two histories look the same at their end, but the bad one can be prevented in its middle: replacing A
needs B, and B knows from its record that A may hold a stop. The operator lifts the rule by removing the record, which asserts that A's process is gone.
A new process at A's own address counts as proof of that. A replica writes a record only if a voter is missing, so ordinary stops are unchanged.

## The spare

- **A cold spare that takes the dead replica's index** would reuse `replace-log`. Not built: every client would have to learn addresses from the log, the copy
  takes 12.6 s for 13M records, and giving the index back needs a restart.
- **A fourth, permanent learner** needs no change of address, and is current when it is needed. Chosen. It costs the leader a third stream of entries.

After 5 s of silence the leader promotes the spare, and then demotes the dead replica. The return is symmetric. Demoting first would be more available, but
the demotion could then commit on the leader and the demoted replica alone. Recovery ignores a learner's entries, so one old disk could lose them.
The price is two round trips with four voters: if the spare dies just then, the log waits for it or for the dead replica. Joint consensus would close that, and was not built.

"Every peer" now means every replica that any heard log allows to vote, unapplied promotions included. So the three voters restart together without the dead one.

## Results

| Test | Result |
| --- | --- |
| Oldest proof across a clean restart with one replica down; virtual, 60 ms, no downtime, 12 restarts | 225-466 ms, and 931-933 ms when the preferred leader restarts |
| SIGTERM until a write and a strict read; real processes on loopback, 3 restarts | 83, 165 and 189 ms |
| `TestRandomFaultsWithCleanStops`, half with a spare | 400 seeds passed. The first 40 had 53 confirmations by a witness and 68 lost or old disks. |
| `TestLogOutageSeeds`, the whole fleet | 60 seeds passed. In most, overlapping restarts stop the log until the dead replica returns, so they test safety more than availability. |

The 931 ms include a split vote, because both replicas campaign at once. Two of three are the quorum, so the log still pauses for as long as the
restart takes, and a replica reads its whole directory at its start. Only the spare avoids that pause.
