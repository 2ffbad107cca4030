# Three wrong answers that no design prevents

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
