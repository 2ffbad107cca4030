# Rolling upgrades start at 774188c

## Problem

The roles spoke three versions of their protocol and the Go client three of its own, through about 29 checks. Several kept whole code paths alive: transfer chunks without frequencies,
a second reply encoding with its own fast path, and a limit on the age of shared results. Each restructuring of the node and the router would have had to carry them.

## Decision

Peers before 774188c are refused, and every stored format still opens. The handshake's bytes are unchanged, so a released process needs no new message to be recognized.

| Option | Outcome |
| --- | --- |
| Drop every message until a `Hello` of version 3 | Not built. It adds a check to each message, and to the path that answers outside the event loop. |
| Refuse at the `Hello`, or at a `Pong` that follows too few offers | Chosen. A dialer of version 1 answers the offers with pongs, so it is caught too, before its first request. |
| Delete native version 2 as well | Rejected: the Go client of 774188c offers it. |

Three checks had a second job. A link without a connection reported version 1, so `GetVersion() >= 3` also meant "connected". They now call `IsConnected`.

**Wrong guess:** that the first `Pong` could always carry its clock reading. Two tests read it by its size, so it stays empty until a `Hello` has arrived, as in the release.

An independent model tester found that porting the tests had left the fuzzer's oracle at version 1, and that gateways in the upgrade test had displaced its direct clients. Both are repaired.

## The cost

A fleet from before 774188c upgrades through that release, or stops. One that passes through it keeps its PostgreSQL caches, wrong values included, so its upgrade steps drop the slot once.

## The main job after the restructurings

774188c against 0889bbcf, which has the router's dispatchers, the node's workers and the origin's epoch. Three alternating runs each, on 32 otherwise idle cores of an AMD EPYC:

| Fresh within 250 ms | 774188c | 0889bbcf |
| --- | --- | --- |
| `gateway-baseline`, the whole run | 100%, 100%, 100% | 100%, 100%, 100% |
| Half of the reference load (3M reads/s), the restarted region from its restart | **27.1%**, 100%, 100% | 100%, 100%, 100% |
| The same, all regions over the whole run | **68.2%**, 100%, 100% | 100%, 99.98%, **92.6%** |
| Seconds for which the cores waited for the host, in both scenarios | 25, 5, 2 | 15, 9, 116 |

No run violated a promise. Each version lost reads in the run with its longest wait for the host. Nothing here was aimed at that collapse, its cause is still untraced, and three runs cannot show a gain.
