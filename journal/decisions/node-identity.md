# One identity for each node

**Problem.** A cut-off node must serve marked-stale replies while its successor serves fresh ones, so [the two cannot be one node](../defects/cache/versions-fell-under-a-moved-name.md).
774188c told them apart by switching the successor between `NAME` and `NAME@HOST:RPC_PORT`. The code showed three holes:

- An RESP connection outlived a switch, so a client that had read `INFO` once went on attributing replies to the plain name.
- Before its first map, a successor reported the plain name.
- HTTP replies, the status and the metrics had no identity at all, and the promise spoke of the name.

| Option | Verdict |
| --- | --- |
| Keep the switch, and close RESP and HTTP connections at each one | It disconnects every client after `create-log`, and again 27 hours later. Not built. |
| A random ID on the node's disk | An emptied disk would be a new node, which weakens the promise across restarts, and a copied disk would be the same one. Not built. |
| `NAME@IP:RPC_PORT` | It separates two machines behind one DNS name. But a pod that returns at another address would be a new node, and a host's own name often resolves to a loopback address. Not built. |
| Always `NAME@HOST:RPC_PORT` | Chosen. Gateways already had it, and clients of 774188c accept it at any time. |

The switch and the closing of native connections are deleted. The lease stays: it keeps fresh replies monotonic under the plain name too, and ends a reachable former holder's replies.

**Wrong guess.** That the witnesses and the long lease could go with the switch. They are what stops an isolated holder after 9 s, which a checker that groups by name relies on.

**Tests.** `TestVersionsNeverFallUnderOneIdentity`, and `TestEveryInterfaceReportsOneIdentity` on real processes.

**Cost.** The header adds 42 bytes to an HTTP reply of a local fleet. `Result.Node` is longer, and each `CLUSTER` ID changes once.

**Limit.** Two live processes with one name, one DNS name and one port have one identity and one lease. The guarantees assume that the former stops first, as a StatefulSet ensures unless a pod is deleted by force.
