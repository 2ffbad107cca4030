# Rolling restarts without a failed read

## Problem

Hits already survived every restart. Misses did not, in four ways. The first two follow from arithmetic, and the third from reading the
fill's route; none was measured before its fix.

1. **Origin.** Every new grant of a share waits 1,010 ms, and a request has 1,000 ms. Even an instant restart refused misses, and waiting
   could not help. The `origin-kill` scenario showed them resuming 1.9 s after the start.
2. **Admission.** A restarted server took its keys back as soon as it answered pings, and had no usable permit for a second.
3. **Cache.** A restoring owner answered lookups with busy, so all three regions refused every miss of its partitions for as long as
   the restore took: under a second in tests, minutes at the reference size.
4. **Stock cluster clients** kept a stopped node in their slot maps.

## The origin's window

| Option | Verdict |
| --- | --- |
| Let misses wait through the window | Restart + 1,010 ms is over the timeout. |
| The origin counts each share's recent reads, and grants the remainder without a wait | Safe, and it would also shorten a crash of admission. But it changes I6, under which every new holder waits. Not built. |
| Rest half of the shares for a window before the exit | The same change to I6, a second longer, at half of the budget. Not built. |
| Suspend and resume: the holder does not change, so its cooldowns simply continue | Chosen. |

The draining origin freezes the holders and sends its run ID. The next run reads that ID from its database, replaces it durably, and resumes a share
only for that ID and only if it has not granted the share since. Each condition has a mutant. A crash suspends nothing, because a session
might not know that it had lost its shares.

On real processes at full load, origin reads stopped for 200 ms. Of 1,956 reads of keys that were not preloaded, 15 took over 250 ms (p99.9 327 ms)
and none failed.

Two details mattered. The queue of a restart looked like an overload, which caps the queue at 100 ms, so the overload timer now starts a window after
the resumption. And `http.Server.Shutdown` can wait for a connection that has sent no request, with Pebble's lock held, so only cache nodes shut HTTP
down gracefully.

## Admission

A server that drains, lacks the origin, or has no usable permit while another has, answers `FetchDeclined`, and the node asks the next one. Not
listening until ready would have needed no new status, but a server without an origin could then not say why.

The first version passed on real processes and refused 1 of 6,284 reads in simulation. Server 0 declined 5 ms before it became ready; server 1 was stopped
at that moment; the decline reached a node 30 ms away when both looked unusable. The first server is now asked again last. 30 seeds pass.

## A restoring owner

Going to the origin after a fixed wait would spend the budget when all regions restart, on keys that are in their snapshots. Lookups now distinguish
`FetchWarmMiss` and `FetchRestoring`. One warm, proved owner without the key is enough to stop waiting for a restoring one. The cost is an origin read for a key that only
the restoring region held; before, that read was refused.

## Stock clients

Three nodes, each down for 2 s, with cluster clients reading every 5 to 10 ms:

| Server | Failed reads |
| --- | --- |
| Marked dead in the map, then closes at once | None for rueidis, redis-py and ioredis. go-redis failed in 5 of 6 runs and node-redis in 4 of 6, with default settings. |
| The same, and it serves for 3 s more | go-redis, refreshing every 2 s, still failed in some runs. |
| The same, and it omits itself from its own `CLUSTER SLOTS` | None in 8 runs. node-redis is left out: it neither refreshes nor retries. |

The wrong guess was that the map was enough: a node always counted itself as live, and go-redis asks a random node. `MOVED` would move clients at
once, but the data connections of a cluster client look like a standalone client's, which would fail on it.

## Writes

The origin refuses writes for 150 ms before it exits, and yet 9 writes of a simulated restart ended as unknown: they were sent in the last round trip. The refusal now says that
the connection is closing, and the node refuses later writes itself. None is unknown in 12 seeds. A node that sent no write in those 150 ms is not told, and can still lose one.
