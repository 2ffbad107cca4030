# Stalls and idle cost

Five unexplained events. All figures are from 2 to 5 cores of a shared 32-core machine, one run each unless stated.

## Idle nodes that used 27 cores

102 idle nodes had kept 27 cores busy. The first guesses were timers, pings and the spinning of 32 threads per process. But the same fleet from `lodestar up`
used 1.3 cores. The benchmark differed in one setting: 120 MiB per node instead of 256. With that, the nodes took all of 5 cores, and
`GODEBUG=gctrace=1` showed a live heap of 13 MB against a goal of 13 MB: each collection started as the last one ended.

The memory plan had no term for the 200 connections with other nodes, and each emulated cross-region connection added 176 KiB (two channels of 1,024
segments, and two read buffers), which was half of the heap. A deployed fleet was exposed too: 400 nodes at the default 256 MiB need about 25 MB of a 53 MB limit for idle connections.

| Option | Verdict |
| --- | --- |
| Smaller emulated connections: 18 KiB of buffers | Done. It does nothing for a deployment. |
| Reserve 64 KiB per node of `cache.initial_nodes`, out of the store | Done. A fleet can outgrow that setting, or omit it. |
| Refuse to start if the reserve does not fit | Rejected: the store gives up half of its share at most, and the next row covers the remainder. |
| Raise the limit by an estimate per peer | Rejected: a busy link's buffers are many times the estimate. |
| After each collection, keep the goal an eighth above the live heap, and log the excess | Done. The runtime's limit is soft, so a heap that does not fit exceeded it before too, and took the processor as well. |

Together they take the 102 nodes from 4.8 cores (all that they had) to 0.8; they were not measured apart. `status` fell from 532 ms on 32 cores to 170 ms on 5.
`small-memory`, at 0.3 of its load, stayed at 89% of its limit and logged no excess.

### What an idle node does

One node of 102, with one thread, 4,096 partitions and emulated regions, by `perf stat`: 1% of a core, and per second 130 context switches and 470 system calls
(175 `epoll_pwait`, 100 `read`, 75 `clock_gettime`, 49 `write`, and 40 `futex` and `nanosleep`). The sources, counted from the code:

| Source | Per second |
| --- | --- |
| Head queries | 10 timers, 10 messages each way |
| Heartbeats | 4 timers, 4 messages |
| Pings | 16 sent in one burst (40 at 400 nodes), and as many answered |
| Link checks, hot-key decay, change flush | 8 timers |
| Garbage collection | None in the 20 s after start-up |

That is a small part of the 500 client batches per second of a loaded node, so it was left alone. So was the 10 ms tick, which runs whenever a write is pending. A loaded node was not counted.

One cost was not needed. A process's first snapshot round tried to remove the files of every partition that it did not follow, with a pause after each. That fell in the warm-up of a
restarted node. The round now lists the directory first. Over a node's first 30 s, `unlinkat` calls fell from 13,406 to 240, context switches from 25,900 to 10,000, and CPU time from 1.5 s to 0.5 s
(the two builds differ in other changes too).

## The write stall

One 12 s run at 150,000 writes/s had stalled for over a second. Pebble v2.1.7 stalls a commit in three places: at 256 MiB of memtables, at 200 sublevels in level 0, and while it rotates its WAL.
The first two were logged already. The outbox uses point deletions, not ranges, and the log does not use Pebble. The origin and the log now log each disk write of 250 ms or more, the origin with Pebble's account of the wait.

The origin's store then ran alone for 35 minutes, open loop at 150,000 writes/s (Zipf 0.99, 2 billion keys, a commit per 12 ms), on 3 cores and later 2. A probe beside it synced another file every 20 ms.

| Minutes | Disk, GB | Sublevels | Write amplification |
| ---: | ---: | ---: | ---: |
| 5 | 2.6 | 10 | 2.6 |
| 10 | 4.3 | 8 | 3.0 |
| 20 | 8.1 | 14 | 3.2 |
| 34 | 12.5 | 5 | 3.3 |

It used about 1.3 cores. No sample had over 21 sublevels, and Pebble never stalled. The slowest commits of each 30 s were 297, 205 and 127 ms. The first waited 288 ms for its sync, and the probe waited 284 ms
in the same second, so the whole disk had stopped. The original run shared that disk with three log replicas and other jobs, so that is its probable cause; it was not reproduced. Deleting 12 GB, on a file system that
discards, was another guess: the probe's slowest sync was then 14 ms.

Writes survive a stall of the disk of up to about 0.85 s, the request timeout less the usual latency. Pebble can fail over its WAL to a second disk, which was not tried.

The run showed a block cache of 256 MiB from which the memtables take 128 to 256 MiB, while 82M rows have about 100 MB of Bloom filters. The expected collapse of reads did not appear at 21M rows:
one thread read 20,000 to 25,000 keys/s with 33 MB of free cache, 29,000 to 34,000 with 234 MB, and no more with 1 GB. The first figure also had more sublevels. The cache is now 512 MiB, as a margin; reads at 82M rows were not measured.

## Hits during `origin-kill`

The late hits came in the second in which the origin returned, and CPU use had risen steadily through the outage. Clients retry each refused write after 100 to 300 ms, so after 10 s at 4,500 writes/s
they offer about 225,000 a second, and the origin then accepts all 45,000 at once. The upper bound of the retry-after now grows by half of the outage's duration, up to 2 s. That applies to refusals for want of the origin, a head or admission.
The cost is that a refused operation is repeated up to 2 s after the outage has ended.

Six nodes on 5 cores, with the scenario's full write rate and an eighth of its reads, alternately:

| Retry-after | Resident keys fresh | Worst second | p99.9, ms | Peak cores, nodes and generator |
| --- | --- | --- | --- | --- |
| Fixed | 99.31%, 99.45%, 100% | 85.6%, 88.6%, 100% | 321, 336, 168 | 3.8, 3.7, 3.9 |
| Growing | 100% in all | 100% in all | 65, 42, 13 | 2.2, 2.3, 1.7 |

With an eighth of the writes too, both passed three runs of three. The full-size scenario was not run again.

## The second after a heal

There are two cases.

**A region and its clients are cut off.** Reads are refused until the client has a new connection to another region. In `region-cut-inbound` at 0.3 of its load, that was 63 to 86 ms of reads, or little more than a round trip, with either
retry-after (two runs each; worst second 91% to 94%). Holding reads for a heal that may not come would only delay the refusals. The full-size runs lost two to four times as much and had a p99.9 of 500 ms or more; they had
over three times as many retries.

**Only the region's nodes are cut off.** The clients use other regions, and lose nothing until the heal. The nodes then reconnect one by one. The client gives a ready node the keys of an owner that is not yet ready, that node forwards them,
and the owner refuses for lack of a head. The refusal came from a ready node, so the client did not try elsewhere. `TestReadBypassesAnOwnerWithoutAHead` shows it. The node now goes on to the other regions' owners, once, so that a key that
only its own owner holds still comes back marked stale. The client also redirects that refusal from any node. The run on separate machines was not repeated, so that this was its cause is an inference.

## A refused read in a rolling restart

The test passed four runs beside 25 and 60 busy loops per core; two harsher runs timed out with no result. Starving only the restarting node, at a nice level of 13 or 14 beside 25 loops per core, gave the refusal in two restarts of three.

Reading the code found a way to it that needs no starvation. While a node is down, a fleet of one region reads its keys from the origin. Once the node is back and loads its snapshots, reads wait for it, and are refused if that takes a second.
That wait saves budget when all regions restart, but with one region it made each restart of a large node an outage of its keys. There a read now waits for a quarter of the request timeout, and then goes to admission.

That fixes the slow load (`TestOnlyRegionAnswersFromTheOriginDuringASlowRestore`). The starved node still had refusals in two restarts of three: with under 1% of a core, it cannot answer a forwarded read in a second while it answers just enough pings to count as up.
Which of the two happened in the original failure is not known.

## A 1 MiB read refused after 1.9 s

1.9 s is two request timeouts. With the origin paused, a `GET` pipelined after its 1 MiB `SET` shares the write's timeout, and was refused after 1.0 s in every case, with up to 12 connections and with 60 to 256 MiB. The timeout starts again in
two places, both when a connection is short of buffer memory:

- A command that waits in the input until earlier replies are sent. On a 60 MiB node, a `GET` behind two or three such `SET`s started only after the first had ended as unknown, at 0.99 s.
- A value that arrives while its write's buffer is still held is dropped and read again. On a 60 MiB node, one `GET` counted one more read than on a 256 MiB node.

Either gives 1.9 s if the read then also times out; that combination was not reproduced. Both are the exception that `docs/reference/protocols.md` states, and were kept: counting that wait would refuse the tail of any long pipeline of large values.
On an idle fleet the read takes 0.3 s at most, write included.
