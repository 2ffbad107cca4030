# Faults that no design prevents

**Problem.** Three known issues had become assumptions of the guarantees, with no change of behaviour, and their expected failures had been deleted or turned into passing tests.
Each is a known issue again, with its expected failure. Each proof gives two runs that a process cannot tell apart, and that need different answers.

## A resent write

In both runs `SET k 1` is applied, its reply is lost, another client's `SET k 2` is acknowledged, and `SET k 1` arrives on a new connection.

| Run | The second `SET k 1` is | A right server |
| --- | --- | --- |
| A | The library's copy of the first | Does not apply it |
| B | A new call by the application, whose library does not resend | Applies it |

RESP and plain HTTP carry no request ID and no retry setting, so the servers receive the same bytes at the same times. They apply the write in both runs or in neither.
Applying it is wrong in A. Acknowledging it without applying it loses a write in B. Refusing it is wrong in A too, where the caller learns that a write which was applied was not.

Answering `UNKNOWN` without applying it is right in both. But a library may resend at any later time, and a server cannot know which replies arrived, since one can be lost after its TCP acknowledgement.
So every write of a value that the key has ever had, and every second `DEL`, would have to fail for good: a stock count could not return to 5.
Only the client can add the missing bit. [The defect's entry](../defects/protocols/default-settings-resend.md) lists what was tried.

## A pause that both clocks omit

The runs are equal up to an instant. In A, a read arrives next. In B, the machine and all its clocks stop for an hour, the key is written, and the same read is the first input afterwards.
Memory, clocks and input are equal, so a node that answers from memory in A does so in B, where that is wrong. Two designs escape, and each gives up a requirement:

| Design | Gives up |
| --- | --- |
| The node sends a message after each read arrives, and awaits the reply | Hits. This is `STRICT`, which any read may ask for. |
| No write commits until every node has confirmed it | Writes, for as long as one node is paused or dead. A timeout would make B possible again. |

Any evidence of time from the network is input, which B delays until after the read. [A pause that either clock counts](../defects/cache/pause-counted-by-the-wall-clock.md) is handled.

## Versions under one `--name`

A region's only node F is cut off from the fleet, but not from its clients. A key is written, and S starts under the same name elsewhere.

1. F receives nothing, whether or not S exists. A cut-off region must serve marked-stale replies for `max_stale`, so F returns the old version.
2. S and the log receive nothing from F, whether it is cut off or dead. A dead node's replacement must serve long before `max_stale` has passed, and after 2 s only the new version is fresh. So S returns the new one.
3. A client reads S and then F. A read without `MINVERSION` carries nothing from one to the other, so the version falls.

S could return the old version as marked-stale until F's lease ends, but it may have no copy, and it cannot know which version F has: any of those since F's last report.
Giving up 1 or 2 [was built and measured](../defects/cache/versions-fell-under-a-moved-name.md#versions-can-fall-under-the-configured-name). Instead F and S are [two nodes](node-identity.md), and every interface says so.

The proof covers marked-stale replies. Fresh ones can also fall under the plain name, within the 2 s by which any two nodes may disagree, if the name keeps its `--host` and port, or is a gateway's.
A wait of every such successor would prevent that. It is not built: it would delay each new pod by a lease, and versions under the plain name would still fall.

**Tests.** `TestDefaultSettingsResendAWrite`, `TestPauseHiddenFromAllClocksKeepsTheProofUntilItExpires` and `TestVersionsNeverFallUnderOneConfiguredName`.

## Independent review

A model tester that wrote none of this accepted the first proof, provided that stock clients may write without declaring their settings.
The second holds only if every clock stops: a third source, such as the hardware clock, is untried, and 1.9 s is not shown to be the minimum. The third covers only marked-stale replies. So the last two have fixes left to try.

## Second review

Another model, which wrote none of the three proofs, checked each against the code.

| Proof | Verdict |
| --- | --- |
| A resent write | Sound. A library's name in `CLIENT SETINFO` does not separate the runs, since its retry setting is not sent. Refusing the writes of every client that has not declared one would, but ends the support of stock clients. |
| A hidden pause | Sound. A hardware clock or cycle counter is part of the paused machine, and a hypervisor can stop it too, so it adds a clock to the assumption and removes no case. Any lease above 0 has the fault for its own length. A node that reaches the log after the pause catches up at its next head; the whole 1.9 s need it to be cut off too, and then it has the inputs of a node whose cut has just begun. |
| Versions under one `--name` | Sound for marked-stale replies. **No proof for fresh ones, and the wait named above is no fix:** a former process that still reaches the log stays fresh, and may lag its successor at any later time. A fix needs a lease for each `INSTANCE`, gateways included, and a wait of 2 s at each new pod. That is possible and not built: gateways would stop without the log, and the name would still promise nothing. The promise holds for the identity, under which no two processes answer. |

The sections below are that model's own. A model tester checked them, corrected a sentence in the first and the last, and accepted the rest.

## An outdated snapshot of the origin's volume

Both runs lose the log's disks, and run `create-log` on a stopped simulated origin. In A, nothing was written after a snapshot of its volume. In B, a write was acknowledged, and the volume was then rolled back.
The write reached the origin's disk and the log's, and both have lost it. A cache node need not have it, since the origin acknowledges before any does. So take both runs with the node that relayed the write wiped, and the others cut off since before it:
every file and every process is then as in A, whether or not the nodes run. The command must succeed in A, which is the documented recovery, and so it succeeds in B.

Only a flag for both runs separates them, and the procedure of release 5d96ac2b has none. In B the rollback has already lost the write; the command fails to say so, and reuses no version.
The proof does not cover a node that has the write and is out of the command's reach. With the log gone nothing lists such nodes, which is why the form on running processes waits for one to connect.

## A witness whose clocks both stop

A is the witness of B's stop, and C is down. In both runs A pauses, unseen by its clocks. In the first, B starts on its own directory, and A resumes. In the second, A's machine is given up, B and C commit with A's successor,
B is restored from a copy of its stop, and A resumes. A and B have the same state and exchange the same messages in both. So one of three things must go:

| Give up | Result |
| --- | --- |
| A confirms in the first run | Each restart with one voter down stops the log, which is the fault that witnesses fixed. |
| A lost witness can be replaced | The loss of that machine ends the log, or an operator vouches that it never resumes, which is an assumption too. |
| The pause can be hidden | Chosen. [Either clock suffices](../defects/log/witness-ignored-its-wall-clock.md). |

The fault needs the hidden pause of 5.5 minutes, a replacement, and a restore of a log replica's directory, which the manual forbids.

## Three of four log replicas

A restarted replica must not help to form a quorum while it and the replicas that are down could have committed alone: [its disk may be from before that commit](../defects/log/log-restart-with-one-replica-down.md#what-remained-open).
With one of four down, that forbids nothing only if every commit needs three. Each of the two stops follows from a promise that two may commit:

| Stop | The pair that could have committed | The promise that lets it |
| --- | --- | --- |
| B and C crash before the spare votes, and B returns | B and C | The log outlives the loss of A and the spare together, as of a region that holds both. |
| The spare dies while it votes for C, and B crashes | B and the spare | With C dead, A can restart or fail without stopping the log. That is the spare's purpose. |

In each, the running replicas see the same if the pair committed while they were cut off, and B came back on an older disk. Four permanent voters would end both stops, and stop the log at every second fault instead,
including each restart with one replica down. Five replicas avoid the first stop, but wait in the second, for which a rule is possible and unbuilt. Nothing was built, and the model is unchanged.
