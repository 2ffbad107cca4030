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

## A host that moves

Two live processes with one name, one DNS name and one port [had one identity](../defects/cache/versions-fell-under-a-moved-host.md), as after the forced deletion of a pod.

| Option | Verdict |
| --- | --- |
| The successor keeps the identity and waits | A cut-off former process serves marked-stale replies for `max_stale`, so every new pod would refuse those families for that long, as [measured before](../defects/cache/region-refused-catalog-at-new-addresses.md). Gateways would need a lease. Not built. |
| Incarnations that peers enforce, as in the log | A log replica acts only through its peers, so they can fence it. A node answers its clients alone. Not built. |
| The data directory's lock | An emptied disk changes it, and a gateway has none. |
| `/etc/machine-id`, or the IP address | They survive a reboot, but images copy the first, and the second moves as a name does. |
| A random ID for each run | Safe, but every restart would end the promise. It is the fallback without a lock. |
| The ID of a lock on the address | Chosen. It hashes the boot ID, the network namespace and the address, and an abstract socket admits one holder. Equal IDs thus mean that the former process has ended. |

Nothing else changes: a process starts from a newly read head, so versions do not fall after a reboot either, although its identity is new.
The kernel reuses a namespace's number only once no process or socket is left in it. A machine that is cloned with its memory has the same boot ID, and its processes are copies; no lock can show that.

**`CLUSTER` IDs omit the instance.** Every node lists the others' IDs from the map, to which released nodes accept no new field, and a client that compares slot maps needs them to agree. An ID therefore names an address.

**Wrong guess.** That the hello could simply carry the longer name. A released Go client or gateway closes a connection whose name is not in its map, so only version 5 of the protocol gets it.
