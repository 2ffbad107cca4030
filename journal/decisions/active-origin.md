# Following the active origin

## The problem

With [origin replicas](origin-replicas.md), four kinds of client must find the active one: the writes of nodes and gateways, admission, scans, and the operator's commands.
Each had one address. Admission also ran only in the origin's region, so that region's loss stopped every miss even if another replica took over.

## Finding the replica

| Option | Verdict |
| --- | --- |
| Ask the log, whose head replies could name the holder | Not built. Admission has no connection to the log, the news would wait for the next head query, and the holder is known before it accepts requests. |
| Dial the replicas in turn until one accepts | Not built. A silent one costs a timeout, and the successor gets 400 TLS handshakes at its busiest moment. |
| A connection to each replica, on which it announces its epoch | Chosen. A failover costs one message. An idle connection costs a ping every few seconds. |

`originlink.Link` looks like one `rpc.Link`, and a change of replica like a disconnect and a connect. So the rules for a restart of the origin, which hold unsent writes and never resend
sent ones, apply unchanged, as do the suspended shares of admission and the resumption of scans. Two things differ:

- After a restart, the first held write goes alone, because a starting origin could refuse it and accept the next. An announcement proves that the start has ended, so all go at once.
- A client that was paused can read the successor's announcement before the predecessor's last acknowledgements. It leaves a responsive predecessor only after one more round trip.

The commands ask every replica for its status. `reload` goes to all of them, since a standby with old mappings would take over with those.

## Admission in several regions

Hashing the keys over all servers was the unchanged design, and was not built. Two thirds of the misses would cross between regions twice, each remote permit would lose 6% of its
window to the round trip, and any region's loss would take a third of the budget for a window. Instead only the servers of the active replica's region hold shares.

That makes each handover move all shares, and a moved share is unusable for 1.01 s.

| Move | Result |
| --- | --- |
| All at once | The return to the preferred replica refused misses, and delayed others by up to 888 ms, at a tenth of the load. |
| One at a time | Not built. A node leaves a server only if that has no permit at all, so the first share would get every miss, with a twelfth of the budget. |
| In two halves | Chosen. No miss is refused at the scenarios' load, and half of the budget is usable throughout. |

## Results

[Performance](../../docs/reference/performance.md#origin-failover) has the table. After the silent loss of r0, no cached read was refused in six runs, three on each origin. A proof lasts 1.9 s, and
the first write was acknowledged after 0.63 to 0.78 s, so the log's election, the origin's and the nodes' change of log replica needed no tuning to overlap.

- Misses take about 1.7 s longer than that. The wait for the predecessor's lease and the new shares' window of 1.01 s are in sequence, and the budget needs both.
- For one request timeout, a connection with an unknown write has its later writes refused, so that none is overtaken. That, and not the failover, sets the 1.0 to 1.6 s until 99.9% are acknowledged.
- A first run of `origin-handover`, at de9caa1, had 99.9515% of cached reads fresh, with none refused. Its virtual CPUs waited 23 s for their host, against 1 to 3 s in the three
  later runs, which had 100%. The seconds of the late reads were not recorded, so that cause is a guess.
- On four busy cores at a tenth of the load, `origin-region-loss` on PostgreSQL missed `time_to(fresh, 99%)` of the misses: those of r0's clients took 252 to 280 ms while r0 was down.

## What failed

| Finding | Cause and fix |
| --- | --- |
| With only the path between r1 and r0 cut, r1 refused 52% of its reads of keys that were not preloaded. | **Wrong guess:** the standby servers decline, which ends the round before the relay. Omitting them changed nothing, and a single origin refused 47%. The relay preferred a node of the same region, which lacks the same path. With both changes, none is refused. |
| The simulation of that cut still refused 114 misses. | With one node to a region, the only relay had already been asked as an owner. It is now asked again. |
| On PostgreSQL, 24 writes were unknown in one of three handovers. | They were held for 560 ms, and then got no acknowledgement within the rest of their second. The [successor's start](postgres-origin-replicas.md) was shortened. |
| On PostgreSQL, `longest_gap(acknowledged)` was 24 ms through the loss of a region. | It counted the writes in plain SQL, so it could not fail. |
| The fifth run on one PostgreSQL server never became ready. | `verify` dropped only the first replica's slot, so the server ran out of them. |
| `create-log` took the first replica's directory by default. | That may be a standby's, without the last acknowledged writes. The flag is now required. |
