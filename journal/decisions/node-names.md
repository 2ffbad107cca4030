# Node names

Promise 3 is per node name. The controller gave a name to a second address once the first had been silent for 1.5 s, and the first process exited
when it saw that map. One that was paused, or cut off from the log, did not see it. It kept answering: fresh through other regions for as long as
it reached them, and marked-stale for `max_stale`. `TestTwoProcessesNeverAnswerUnderOneName` shows both.

## What cannot be had

To the controller, a region that is cut off looks like one that has died and restarts at new addresses. The first must serve marked-stale
replies for `max_stale`; the second would like to answer the same keys at once under the same names. One of them has to yield.

| Option | Verdict |
| --- | --- |
| One lease of about 2 s | Ends marked-stale replies in a cut-off region, and forwarding on a node that has lost only the log. |
| One lease of `max_stale` | A node that moves after a crash would serve no price for 10 minutes. |
| Dial the former holder, and trust a refused connection | A firewall can send that too. |
| Give the second process another name | No wait, but no client's reply changes; it only relabels the violation. |
| A lease for each process instead of each address | Every restart after a crash would wait. The bound port already separates two processes at one address. |
| A lease by family: 10 s, or `max_stale` | Chosen, and later shortened to 9 s so that a handover ends within 15 s. Only a name that changes its address waits, and only the families that opted in wait long. |

## Mechanism

- **No new message.** A replica sends a pending map before a head, so a head proves that the node still had its name when it sent the query. A
  restart at the same address gets its lease with its first head, which it needed anyway.
- **The map lists former holders**, also removed members, until their lease has ended. The list is a trailing field, so earlier maps decode unchanged.
  A new leader restarts the timers.
- **A clean stop shortens the lease to 10 s.** The first idea, trusting any stopping heartbeat, is wrong: a delayed one can arrive after another
  process has started at that address. It counts only with the epoch of a map that lists the address as dead, and only a map that lists it as alive renews the long lease.
- **The lease is checked when a version is returned**, not when the request arrives. A request that waits through a pause could otherwise return a version
  newer than the successor's. The hit path cannot read the clock, which is a system call, so the install path closes it instead. A batch of hits
  costs two more atomic loads.
- **The successor waits 1.9 s longer** than the lease, so that its fresh evidence dates from after the former holder's last reply.

The price on the old side: a node that reaches no log replica for 10 s no longer forwards reads of price and stock, and refuses writes. It has
failed `/readyz` since 1.5 s. In 1,000 simulated seeds, no liveness check failed.

## Found in review

- A node without a lease took every new map for a possible handover. While a followed database is down, nodes get maps but no heads, so one restart anywhere
  ended all marked-stale replies. Consecutive maps that list the node now show that the name has not moved.
- The map also goes to Go clients, whose earlier version rejects a trailing field. A drain would have disconnected them for 11 minutes. Clients now get the map without it.
- A successor is ready while it still refuses the families with a `max_stale`, so the Go client did not leave it. It now redirects on that reason.
- `up` with another `--base-port`, or on a moved directory, gave every name a new address: it took 14 s to start, and refused catalog for 11 minutes. Reusing the
  ports fails when they are busy, which is the usual reason to change them. The lock on a node's directory excludes its predecessor, so `up` lists its nodes for the controller.
  Exempting every former holder was wrong: one that was started by hand has another directory, and [the audit](audit.md#second-audit) saw versions fall. Both addresses must be listed.

## Measurements

A local fleet of 3 x 2 nodes, 60 ms apart, on three cores of a busy machine; 56e45f9 against 7c9c0a7, in three alternating runs of six restarts.

| Case | Before | After |
| --- | --- | --- |
| SIGKILL, wipe, restart at the same address, until `/readyz` | 211-246 ms | 215-237 ms |
| The holder is paused, and a second process starts at other ports | | Price after 13.9 s; catalog still refused at 22 s. Once resumed, the holder returned no value, and exited. |
| The holder gets SIGTERM, and the same | | Price after 13.4 s, catalog after 16.2 s |

The first version sent a heartbeat at each change of replica, to renew the lease sooner. A replica sends maps to every connection that has ever carried one, so nodes got
each map twice, which the simulated message budget caught.

## A node that returns on another machine

The directory's lock covers only a restart on one machine without a reboot. Any other crash and move refused the `max_stale` families for 11 minutes.

| Option | Verdict |
| --- | --- |
| A marker on the disk, written before the holder uses the long lease | A copy of the disk lacks it, while the original runs on, cut off. |
| The same, with the inode's or the volume's identity | A block-level clone has the same inode, and device serials can be equal too. |
| Answer only the keys that have not changed since the former holder's last head | Entries do not keep their exact `written_at`, and every read would have to be strict. |
| The long lease needs a majority of the region | A region of two that loses a node during a log outage would stop its marked-stale replies. |
| The long lease needs any one other node, and the successor waits for all of them | Chosen. Only this one was built. |

From 3 s without a head, a node asks a random *witness* four times a second whether its name is still its own. Witnesses are the live nodes of the last map that
listed the node as alive. Its latest map would not do: after a one-way cut, that lists the whole region as dead. Heartbeats carry that map's epoch, so the controller knows
a superset of the witnesses. When each has reported the map that moves the name, none will confirm again, and 9 s remain of the lease. The disk plays no part, so a copy cannot deceive it.

The cost: a node that reaches no other process at all now stops marked-stale replies after 9 s. It has failed `/readyz` by then, and has no slots.
A region's only live node is exempt. Nodes that are lost together could be confirming each other, so a whole region that moves still waits, or needs `release-name`.
