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
| A hangs and is replaced, B is restored, and A resumes. This broke the earlier attempt. | With a record, B counts no other process in A's place. |
| As before, but A's replacement has a copy of A's directory, so it and C commit without B. An independent test got two quorums. | A's replacement does not count B's status then. |

The last two rules are what the earlier attempt lacked. The two histories look the same at their end, but the bad one can be prevented in its middle: replacing A
needs B, and B knows from its record that A may hold a stop. A replica writes a record only if a voter is missing, so ordinary stops are unchanged.

### When has the witness ended?

The first version took a new process at A's address for proof. A DNS name moves while its former holder hangs, and a test then had A serve head 10 after 20 was committed, with an empty and with a copied disk at the successor.

| Evidence | Verdict |
| --- | --- |
| A probes its own name, and drops the stop if another process answers. | Rejected. A host that is cut off keeps its DNS cache, and a pod resolves its own name locally. |
| The successor has A's directory. | Rejected. A snapshot of a hung process's volume looks the same. |
| The successor holds A's directory lock: the same boot ID, device and inode. | Built. The kernel excludes A. It covers a crash, but no reboot or moved volume. |
| The successor holds a lock on A's address: an abstract socket, with the same boot ID and network namespace. | Built later. A witness whose directory was deleted and created again has another inode and no file, so its restart on the same machine waited 5.5 minutes. The RPC port would not do: it is closed before the last turn. |
| A saves the stop's ID after its last message. | Built. Any copy of that file is true. An orderly shutdown of a whole fleet often leaves a record, and must not wait. |
| The operator removes the record. | Kept, but alone it would turn a power loss in that state into an outage without end. |
| The stop expires. | Built, although rejected above. With the others, the constant delays only a witness whose machine was lost, so it can be 5 minutes. |

The price: a restart of over 5 minutes now waits for the third voter, and in the last case alone safety rests on A's clock counting its pause. The rule on addresses is deleted.
A witness of 5d96ac2b has no expiry, so a replica chooses none. A record of that release keeps its rule, for the one restart of the upgrade.

### A copy under the same name

The same reasoning found a case without any witness. A voter hangs, and a copy of its directory takes its name and its member ID. Raft counts the two as one voter, so each can join another
quorum: in a test, one replica served head 10 after 20 was committed.

| Option | Verdict |
| --- | --- |
| Under another directory lock, rejoin with a new member ID (96fbf656). | Removed. It needs a leader, so the two quorums remained without one. A rebooted replica also lost its vote until it had rejoined, and one lost disk then stopped the log. |
| The former process gives up its vote when it loses contact. Not built. | It rests on a clock, and every pause would count as a crash. |
| Peers remember the latest process in memory. Not built. | After two peers restart, one can follow the former process and the other its successor. |
| Peers save the highest *incarnation* of each replica, and drop the messages of a lower one. | Chosen. The replica keeps its ID and its vote, with or without a leader. |

Each rule excludes one history:

| History | Rule |
| --- | --- |
| The former process commits with a peer after that has reported its position. | A starting replica counts only statuses that acknowledge its incarnation. |
| The leader confirms the successor, and the third voter still follows the former process. | The leader first needs acknowledgements that leave the former process no quorum. |
| Of five replicas, one that missed the claim counts the former process and an informed peer. | Every Raft message carries the incarnations. |
| The former machine reboots, and its replica claims a higher incarnation although it has lost the name. | A claim follows a peer's message. |
| A replaced host returns, and a peer with an old config file passes its claim on, which ends the replacement. | Only a leader accepts the claim of a host that its disk shows as replaced. |
| With peers of an earlier release and a clock that is behind, a reboot claims less than before. | A claim exceeds the replica's own saved one. |
| One disk is unwritable after a power loss, so no replica is ever acknowledged. | A starting replica that cannot save acknowledges like an empty disk. A verified one exits. |
| A disk of an earlier log returns, whose claims are higher because a clock was set back in between. It ended a running replica in seed 43 of the simulation at 5bc05983. | A peer with another log, or with none, is believed only about itself. A replica that changes its log keeps only such claims. Adopting a higher claim of the replica's own lock would have fixed only the simulation, whose locks never change. |

A restart under the same lock keeps its incarnation, and costs nothing. 150 random seeds in which every start has another lock passed, a third with five replicas and a third with a spare.
On real processes, with a 60 ms round trip and a new boot ID from a mount namespace at each start, these are the seconds from the start until every replica is ready, in three runs on three cores of a busy machine:

| Killed and rebooted | 5d96ac2b | With incarnations |
| --- | --- | --- |
| A follower | 0.40 to 0.42 | 0.46 |
| The leader | 0.40 to 0.41 | 0.46 to 0.47 |
| All three | 0.62 to 0.70 | 0.68 to 0.78 |

With a moved name and no leader, real processes of 5d96ac2b answered a `STRICT` read with a replaced value. Now the read is refused, and the former process exits.

Incarnations do not replace the evidence of a witness's end. The restored copy of the stopped replica is the one old disk, and has forgotten the successor, so it and the hung witness form a quorum that nobody has fenced.

## The spare

- **A cold spare that takes the dead replica's index** would reuse `replace-log`. Not built: every client would have to learn addresses from the log, the copy
  takes 12.6 s for 13M records, and giving the index back needs a restart.
- **A fourth, permanent learner** needs no change of address, and is current when it is needed. Chosen. It costs the leader a third stream of entries.

After 5 s of silence the leader promotes the spare, and then demotes the dead replica. The return is symmetric. Demoting first would be more available, but
the demotion could then commit on the leader and the demoted replica alone. Recovery ignores a learner's entries, so one old disk could lose them.
The price is two round trips with four voters: if the spare dies just then, the log waits for it or for the dead replica. Joint consensus would close that, and was not built.
The demotion first waited for the next maintenance, up to 100 ms even without network delay. A real-process test restarted a voter in that interval, and the log stopped.
The leader now proposes the demotion in the turn that applies the promotion.

"Every peer" now means every replica that any heard log allows to vote, unapplied promotions included. So the three voters restart together without the dead one.
[A model](log-model.md) later changed when the spare is promoted and awaited.

## Results

| Test | Result |
| --- | --- |
| Oldest proof across a clean restart with one replica down; virtual, 60 ms, no downtime, 12 restarts | 225-466 ms, and 931-933 ms when the preferred leader restarts |
| SIGTERM until a write and a strict read; real processes on loopback, 3 restarts | 83, 165 and 189 ms |
| `TestRandomFaultsWithCleanStops`, half with a spare | 400 seeds passed. The first 40 had 53 confirmations by a witness and 68 lost or old disks. |
| `TestLogOutageSeeds`, the whole fleet | 60 seeds passed. In most, overlapping restarts stop the log until the dead replica returns, so they test safety more than availability. |

The 931 ms include a split vote, because both replicas campaign at once. Two of three are the quorum, so the log still pauses for as long as the
restart takes, and a replica reads its whole directory at its start. Only the spare avoids that pause.
