# Transfers at the spare capacity

## Problem

Transfers ran at their floors of 10 and 24 MiB/s. That was too slow on an idle machine, where `baseline` took 4 s to become local, and too fast for a node with nothing to spare.

The floors could not simply be lowered. The [earlier controller](bulk-transfer.md#yielding-to-requests) lost 20% to 50% for each late sample and regained 1.5% for each punctual one, so a host
that delays one sample in twenty holds it at its floor. In a model of one queue with 40 MiB/s to spare, a floor of 2 MiB/s and stalls of 10 to 50 ms (`go test ./internal/flow -run Rate -v`):

| Stalled samples | Multiplicative decrease, MiB/s | Proportional-integral, 10 ms target | The same, 5 ms target (chosen) |
| --- | ---: | ---: | ---: |
| None | 70% to 88% of other capacities | 40.0 | 40.0 |
| 5% | 3.3 | 40.0 | 40.0 |
| 15% | 2.2 | 40.0 | 39.8 |
| 30% | 2.1 | 39.9 | 38.7 |

The new controller acts on the rate's logarithm, so what a stall takes returns when the stall ends. The log's catch-up keeps the earlier one, whose floor there follows the write rate.

The price is a slower yield to a lasting delay. In `TestTransferYieldsOnlyToTheNodesOwnDelay`, with 20 ms added to a node's messages, the earlier controller reached both floors within 500 ms.
Now the send rate falls from 64 MiB/s to 37 in 500 ms, to 8 in 2 s and to its floor within 4 s. The receive rate falls from 500 MiB/s to 406, 253 and 136.

| Not built | Objection |
| --- | --- |
| A floor as a share of wall time | A process that gets a tenth of a core would spend half of that. |
| No transfer on a busy donor | It is busy because the region is cold. At 2 MiB/s the hottest tier, which answers about 70% of the reads, takes 8 s. |
| Only the recipient's window | It follows a round's fastest chunk, so it does not protect one slow donor. |

Without a floor, the window needed another way to tell a constant delay from its own queue. Mistake: it first did so only at its least size, so 30 ms took it from 22 to 5 MiB/s, and it needed 41 round trips to recover.
It now concludes that a delay is not its own once a ninth less window has not shortened the round trip, which takes five.

## `baseline`

Four limits each kept it above 1.2 s, by arithmetic, for 92 MB per node at 60 ms. They were removed together, so their gains are not separate.

| Limit | Least time | Change |
| --- | ---: | --- |
| 16 requests in flight, by the memory plan | 1.35 s | A recipient buffers a chunk per donor, not per request. |
| The default ceiling of 64 MiB/s | 0.7 s | 1 GiB/s |
| A rate that doubles every 600 ms from 10 MiB/s | 1.5 s | Every 90 ms from 16 MiB/s |
| A window that grows by 16% per round trip | 0.8 s | It doubles until chunks queue. |

A start takes another 0.25 s. Alternating, on 22 idle cores, with the region down for 5 s: 4.0, 4.0, 4.1 s before and 1.0, 1.0, 1.0 s after. The routers' resident reads came in between too.

After the changes below, a8264d3 takes 1.4, 1.5 and 1.4 s on 32 idle cores, and as long through gateways, against 3.6, 3.4 and 3.4 s for the first release. **That misses the 1.2 s.**
d53cfd4 still took 1.0 s. The pacing of first chunks (9b7b601) is the likely cost, but it was not isolated.

## Too little slack

The first version held a queue of 10 ms. On 60 one-core machines, r1 was 99.997% fresh, against 100% with the floors. Recipients took 40 to 70 MB/s at a mean ping delay of 20 to 40 ms, because a ping passes two warming nodes.
Resident reads timed out at that delay, so 75% local took 34 s. The donors that also served r1's reads had 4 to 16 ms, and the others 1 ms.

Most late reads came in the first 3 s. A restarted node has no clients for about 200 ms, so it received without a limit while its window doubled.

The target is now 5 ms, a chunk is 2.5 ms of the receive rate, unused rate carries over for 12 ms instead of 50, and a starting node counts as serving.
A silent restart was then 100% fresh, 75% local after 8.1 s and 99% after 59 s instead of 47. The two sampled recipients were warm within 42 s, at a ping delay of 10 to 20 ms, so the slack had cost only the slow machines.
With gateways at 1.8 times that load, r1 was 99.9985% fresh, and all its late reads were 2 to 3 s after the restart.

Two changes followed. A recipient under 50 MiB/s accepts a queue of 256 KiB, as FAST TCP keeps a number of bytes queued and not a time. First chunks and filters are charged when requested, not on arrival,
and a large filter waits for the hot tiers, of whose bytes the filters were 30%.

Three cold restarts were then 99.9998%, 99.9987% and 99.9983% fresh, and 75% local after 8.1 s. Most late reads took 253 to 304 ms, in the first second after the restart; their cause was not isolated.
In two of the runs, the first node was warm after 17 to 18 s, the median one after 34 to 35 s, and the last, on the same machine both times, after 78 to 80 s. The region was 99% local after 63 s.
Every one of its machines was 78% to 96% busy or withheld by its host, so the tail is that machine's speed, and no controller can shorten it much.

## At 400 machines

One cold restart was 98.3% fresh in every region, and 99% local after 87 s. Half of the misses came 3 to 7 s after the restart, when the donors' machines were saturated although the sampled donor sent only 1 to 2 MB/s.
The rate did not limit pings: a recipient pinged each donor at which a request waited once per round trip, and a slow donor keeps up to 31 recipients waiting. By arithmetic that is 400 to 1,000 pings per second at each end.
It now pings every 200 ms. That gain was not measured, and the handshakes of the same seconds may matter as much.

## Lookups behind chunks

Cluster clients that return to a cold node make it ask other regions, on the links that carry its chunks. Pings within the region do not pass those queues, and the window sees only the fastest chunk:
in one trace that took 0 to 3 ms longer than the round trip, the mean one 9 to 34 ms, and the slowest 73 ms. At a ceiling of 4 MiB/s no read was late, so the transfer was the cause.

While reads wait for fills, the mean chunk's excess over the fastest now counts as queue delay. The table has the worst second of `early-return`'s cluster clients, in percent, in alternating runs.
All three sizes and `baseline` ran at once on 32 cores, of a host that got busier.

| Cores | Without | With | Without | With | Without | With |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| CPU-seconds that the host withheld | 3 | 16 | 18 | 56 | 163 | 136 |
| 8 | 97.9 | 100 | 93.9 | 99.6 | 76.4 | 16.2 |
| 6 | 61.9 | 100 | 94.6 | 85.7 | 67.7 | 7.0 |
| 4 | 25.3 | 90.9 | 30.4 | 25.8 | 20.1 | 0 |

Only the first pair is clean. There the price was 1 s more to warm on 8 cores, and 4 s on 6. `baseline` took 1.0 s in all three runs with it, and 1.0 to 1.2 s without.

## Donors at capacity

Six nodes shared one core at 800,000 reads/s, and r1 restarted empty. In the next 10 s the other regions were 99.88%, 100% and 100% fresh while they sent 57 to 95 MB. With a ceiling of 64 KiB/s they were 100% three times.
At 1M reads/s, on a busier machine, they missed reads both before and during the transfer.

## Costs

Chunks that wait to be decoded or compressed add at most an eighth and a sixteenth of the heap's working share, and the store is resident up to 8 MiB earlier. Entries are no larger.
Eviction is unchanged, except that copied entries arrive with their frequency; the hit ratio was not measured again. A turn installs one chunk as before, without parsing it, so a write waits for less. Write latency was not measured by itself.
