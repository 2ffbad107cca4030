# 400 machines

## Problem

The reference fleet has 400 one-core nodes. Its job had run on 12 processes of one machine, where a message is nearly free. On the test
machines, traffic goes through a tunnel that uses the machine's own core, and every rate that grew with the fleet was a suspect.

An echo server gave the costs. A one-core machine spends 8% of its CPU on 333 round trips a second, 22% on 800, 26% on 1,333, 32% on 2,200 and
41% on 3,700: wake-ups cost more than packets. The tunnel of an 8-core machine is one thread. It carries 44,000 round trips a second at a p99 of
42 ms, and collapses near 77,000. The host's own work is charged to the machine too: a node at 48% by its own `/proc/stat` was at 79% as measured from outside,
and one at 36% was at 68%.

## The message budget

| Per node and second, at 400 nodes | Before | After | Change |
| --- | ---: | ---: | --- |
| Client batches, 4 clients | 1,333 or more | 500 | The interval follows the region's size, or the busy links |
| Writes to the origin | 375; 150,000 at the origin | 50; 20,000 | A batch per 50 µs x nodes |
| Log frames | 200; 27,000 per replica | 50; 6,700 | Spaced by subscribers |
| Idle pings sent | 90 | 40 | One timer, every link within 10 s |
| Dials while 130 nodes are dead | 690 | About 25 | 20 a second, unless a read needs the link |
| Handshakes in a restarted node's first second | About 800 | About 150 | The same queue; the other owners of its partitions go first |
| Lookup batches of a cold node | 5,600 | About 1,100 | One interval for all links, by the number that are busy |
| Placement map | 70 kB | 33 kB | Only the successors that exist are listed |
| Fetches at admission, all nodes cold | About 10,000; 4M in all | 1,000; 400,000 | The node refuses the rest |

The "before" column is computed from the old constants. Head queries and heartbeats (14 a second) were left alone. Links only to the nodes that
share a partition would remove the idle pings, but a read through another node would then wait for three round trips of a dial when its owner
dies. Map deltas were not needed: an outage and a restart send each node three maps.

## The checker

The load is 6M operations a second, so a generator scores each as it ends and keeps a sample. The alternative of sending summaries (the first time that each
version was seen) would move less data, but needs a second checker. Operations move instead, by key, and the existing checker runs on each machine: at
full load, 25M operations of a 40 s run took about 10 s to exchange and check. A peer's operations are widened by half of the round trip, 42 ms at most. The wall
clocks were up to 68 ms apart by the same bound, so trusting them would have been no better.

## What broke at 12 machines

Full load and data per node, four clients per region.

1. **Snapshots stalled a one-core node for 50 to 130 ms**, about every 27 s. The first guess was the host, because steal time reached 23%; a
   real-time sleeper on each machine saw no stall over 40 ms. With one thread, Go polls sockets only every 10 ms or so while one disk operation follows another.
   One run gave each region a variant, and the p99 page latency was 95 ms unchanged, 23 ms with `GOMAXPROCS=2`, and 17 ms with a 2 ms pause between partitions. The pause was chosen.
2. **The cold restart reached 99.972%**, with donors at 70% CPU at a transfer rate of 24 MiB/s. Later runs use 10 MiB/s, which takes 96 s of the 120 s allowed instead of 50 s.

## What broke with 400 processes

Twelve nodes had a one-core machine each, and the other 388 shared fifteen 8-core machines, with 1.1M entries each. The load, the generators, the
origin and the log were those of the reference fleet. The shared machines' tunnels are near their limit, so this set-up overstates latency and cannot carry a cold restart at full load.

1. **Spreading hot keys made things worse.** Each of 135 nodes saw too few reads of a hot key to keep a copy, so the reads were forwarded one by one. In two runs of
   two, one region lost 3% to 25% of its reads for the first 4 to 6 s, with no fault. A batch already carries a key once, so a client whose batches average 16 reads now spreads nothing.
2. **The cold restart at full load collapsed to 93.9%**, with 7,700 origin reads and 3,500 abandoned handshakes. At a quarter of the load (one generator per region, each at its full rate) the
   shared machines' tunnels were still 84% to 91% busy, and r1 reached 99.979%. A handshake now has 3 s instead of 1 s. No promise was violated.

This set-up was not run again after those changes, so their gain at 400 nodes is not measured.

## What broke at 60 machines

Full load and data per node. Two clients per region give a node 667 batches a second, and its writes and log frames are not spaced out as at 400, so it handles more messages than in the reference fleet.

| Cold restart, r1, 120 s from the restart | Fresh | Late reads of 36M |
| --- | ---: | ---: |
| First run | 99.959% | 14,628 |
| Hot keys avoid warming nodes; snapshots write back as they go, at 32 MiB/s | 99.992% | 2,815 |
| The same, on later code | 99.9899% | 3,628 |
| A warming node gets no substitute reads and no hedges, and reports that it is warming before it is ready | 100% in three runs | 0 |

The changes within one row were not measured apart. In the third run, 90% of the late reads fell in the five seconds after the restart. Nodes return up to a second
apart, and the reads of one that was still down went to one that had just started. Donors were the first suspect, but their profiles showed nothing unusual.

- **Unexplained:** in the first steady run, one node got no head from any replica for seconds at a time, over 20 s. Its CPU use doubled, and it wrote little. Clients moved away,
  and 1,209 of 54M reads were late or refused (99.9977%). It did not recur in the later runs. Among 400 machines such a node is likelier, and one is enough to miss 99.999% in a short window.
- A generator took the previous run's generator, which was still checking, for a misconfigured peer. It now waits.
- The burst of origin reads in `separate-machines.md` (fault 5) did not recur: each cold restart made the hot key's one read, and one made three more.
- **With every node cold, the nodes saturate** ([overload.md](overload.md#every-region-empty-at-400-nodes) has the fix). The origin ran at 96.9% of its budget, but only 91.9% of the reads were answered or refused within 1.25 s, and the median page took 0.7 s.
  The limit on misses is 6,700 per node at this size, and each miss asks two other regions first. At 400 nodes the limit is 1,000, but a node then has 56 such links instead of 40, so it may not be enough.
  The limit's own gain was not measured. Not tried: a longer batch interval while admission refuses.

The final figures at 60 machines, at f22ee73 or shortly before 1a92c87, with a fixed 10 MiB/s:

| Plan | Result | Target |
| --- | --- | --- |
| `steady` | 100% fresh; page p99 23 ms; CPU 34% (median node) and 49% (busiest) | 99.999%; 25 ms; 50% |
| `cold-restart` of 20 nodes, three runs | r1 100%, 100% and 100% fresh from the kill, p99.9 82 to 84 ms; 99% local after 96, 97 and 96 s; 1 origin read each; other regions at least 99.9999%; writes 100% from the restart | 99.99%; 120 s; 1 read |
| `long-pause`, 2M records behind | Local again after 1.9 s; r1 99.9999%; 38 fills rejected by their fence | 5 s; 99.99% |
| `log-trim`, past 2 nodes | Local again after 27 s; r1 99.9995% | 120 s; 99.9% |
| `leader-and-partition` | 99.998% until the cut (r1 99.994%); 100% in the regions with the quorum | 99.9% |
| `all-wipe` | Origin at 96.9% of its budget. **Misses** a target: 91.9% of the reads were answered or refused within 1.25 s, because the nodes' CPUs were saturated. | 95% to 100%; every read |
| `steady` for 40 s, at 2 and 3 times the load | 100% fresh at both; page p99 23 and 26 ms; busiest node 52% and 54% | As above |

## What broke at 400 machines

The first fleet ran 56e45f9. The tunnel figures are the CPU use of its one thread; a *hub* is the origin, a log replica or an admission server.

1. **Writes: 29% acknowledged in the steady run.** The 400 processes on 27 machines had acknowledged all of them. The first guess was the log's disk, because the leadership moved twice;
   `fdatasync` took 2 to 3 ms. The origin's own tunnel was at 83%, the second guess. The socket counters settled it: the tunnel's connection from the origin to the leader was limited by
   the receiver's window for 48 of 70 s. The leader's tunnel, at 61% and with 20% to 50% of a core stolen, gave that one flow 5.6 MB/s, which is 43,000 writes/s. Each node cost the
   hubs 50 write batches, 39 pongs, 50 log frames and their acknowledgements per second.

   | Per node | Before | After |
   | --- | ---: | ---: |
   | Time between write batches | 20 ms | 50 ms |
   | Time between log frames | 20 ms | 45 ms |
   | Time between a replica's head rounds | 5 ms | 10 ms |
   | Pings to the origin and the log, per second, computed | 39 | 2 |
   | Segments per second into the origin's machine, tunnel's own included | 79,000 | 44,000 |
   | Tunnel of the origin; of the leader | 83%; 61% | 66%; 54% |

   The four changes were measured only together. With them every write was acknowledged for 82 s. Then the host took 3.3 of the origin's 8 cores for 28 s, and 43% of the writes failed.
   The price is about 15 ms more per write on average in a fleet of this size. Sending writes through a few gateway nodes would cut more packets, but the owner would no longer
   see a write before its record.
2. **Two of twelve generators collapsed for 30 s**, on the machines with the most stolen time, and **the client collapsed when every node was down**: in `all-wipe` 27% of the reads were
   answered, and the origin ran at 25% of its budget. [The client's journal](client.md) has the causes.
3. **Admission's tunnels saturated in `all-wipe`**, at 50,000 packets a second with a quarter of the load arriving, and its sessions to the origin starved behind that traffic. See [overload](overload.md).
4. **The cold restart was not local within 125 s** at the fixed 10 MiB/s that 60 machines had needed. It was 99.9999% fresh, with writes lowered to 5,000/s to avoid fault 1.
   [Adaptive pacing](bulk-transfer.md) made it local after about 85 s on the same machines, with all writes.
5. One node was unreachable from all generators for 4 minutes, by a fault of its tunnel. Its reads went through other nodes and stayed fresh.
6. `host.sh` restarted the origin while the killed process still held its ports, which lost one run. A process's command line disappears before its last thread ends.

### The client's batch interval

Pages took 17 to 35 ms at the median, against 23 ms at the 99th percentile with 60 machines. One region of 135 machines, with four generators at full rate, compared intervals in runs of 20 s.
Ranges are over the generators that kept up.

| Interval | Generator's threads | Page p50, ms | Page p99, ms | Generator's tunnel | Generator's cores |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 5 ms | 8 | 27-44 | 51-88 | 71-74% | 2.5-3.0 |
| 8 ms | 8 | 14-34 | 43-111 | 58-62% | 2.3-3.0 |
| 12 ms | 8 | 15-45 | 36-209 | 48-56% | 2.0-2.8 |
| 16 ms | 8 | 19-30 | 39-63 | 44-52% | 1.9-2.6 |
| 12 ms | 3 | 15-35 | 33-76 | 46-55% | 1.6-2.2 |
| 16 ms | 4 | 17-27 | 33-72 | 40-53% | 1.5-2.3 |

A shorter interval made pages slower, because batches queue in the tunnel. The interval is now 13 ms. With 8 threads, one of the four generators had about two cores stolen in all five runs, and collapsed in three; with 3 or 4 threads it lost
a tenth of a core, so the large machines now run with `GOMAXPROCS=4`. Eight 4-core generators at half the rate were worse (p99 43 to 168 ms at 12 ms): each has the same packet rate, and the nodes get twice the batches.

No interval reaches a p99 of 25 ms. A real-time sleeper on each node's machine woke more than 10 ms late for 0.37% of the time, and more than 20 ms late for 0.15%. A page waits for the slowest of 8 nodes,
so about 1.2% of pages lose 20 ms to the hosts alone.

### The second fleet

A rehearsal on 28 machines first showed that a healed region's backlog swamps the log's leader; [catch-up is now paced](log-catch-up.md). [Performance](first-release-figures.md#separate-machines) has the results.

1. **The hot key's reads timed out: all 50,000 in the first run, and 83% in the second.** They had passed on the first fleet, where r1 had spare CPU. Admission had refused nothing, and saw the first fetch only after a second.
   Admission's new reply batches were the first guess. Small bursts on the running fleet passed, and so did 30 reads on each of r0's nodes; 125 on each failed, 14 s after a restart.
   From the code: 134 waiting nodes each ping the owner 40 times a second, which saturates it, and every fill then waits for the briefly stalled owner in case it has the key. Now an urgent fill passes a
   stalled owner once another warm owner has missed, and a slow fetch pings 5 times a second. Together they gave 97.7%, 99.87% and 98.9% answered; the third run before them had 99.74%, so three runs each only suggest the gain.
   That third run also carried three diagnostic bursts, and the later generators had one added line that printed each refusal of the burst.
2. **Open: 36 and 37 origin reads near the burst, in two runs of six.** The audit does not name keys. Other keys of the hot partition would reach the origin while both of its warm owners are stalled, but that is a guess.
   Not tried: a tree of forwards, so that an owner hears from a dozen nodes instead of 134.
3. **Open: r1 saturates at the least receive rate,** and its generators' tunnels reach 72% while they send to another region. Those are the likely sources of the 4,000 to 15,000 late reads of a run. Not tried: a longer batch interval in failover.
4. **A generator collapses when its host takes two cores.** That decided one cold restart, `all-wipe` and the runs above the reference load. Those reads count as misses.
5. **Page p99 was 74 ms, against 33 to 76 ms with one region.** It was 65 to 86 ms on every generator, so the tail is the nodes'. The hosts' pauses explain a part; the rest was not traced.
6. **`log-trim` was lost at this size.** `host.sh` again restarted a replica before its port was free, although it now waited for every thread, and then a second replica's machine was lost. It now waits for the port too.
   The remaining machine time allowed one `all-wipe` at full size and the trim on 60 machines.

## Found in simulation

With about 1,000 partitions per node and every node cold, no partition ever became warm: a donor's report that it was cold expired before the transfer's next turn. A transfer now keeps its turn after such a report.
The 1,002-node run sends 114 pings per node and second when idle, against 218 under load before; under load it is now 127.
