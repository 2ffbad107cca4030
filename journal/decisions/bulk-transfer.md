# Warming a node at link speed

## Problem

A cold node with 15M entries (1.83 GB on the wire) took as long as a Valkey replica's diskless full sync: 17.0 s (15.7-18.2)
against 16.6 s (13.6-19.6), one core on each side, two runs on a busy machine. The target is half of Valkey's time. In the
reference fleet the limit is a link of 55-80 MB/s that the transfer shares with the lookups of the same node.

It now takes 4.4 s (4.3-10.3) against 16.3 s (11.8-17.8), on an idle machine and with TLS. Before the yield described below, and beside other benchmarks, it took
8.2 s (6.3-8.5) against 14.1 s (13.2-16.7), and the earlier code 12.8 s (12.0-17.6).

## Roofline

The recipient is the slower side. It must touch 2 GB for the first time. On this virtual machine that costs 3.2 s per 2 GiB if
the host has reclaimed the memory, and 0.09 s if it has not: 6 to 210 ns per entry, at random from run to run, and for Valkey too.
TLS and the sockets cost both ends together about 140 ns per entry. The store's insertion is the rest.

## Each change

`go test ./internal/cache -run '^$' -bench Bulk -benchtime 1x`, with one change undone per row. The rows ran side by side on
an otherwise lightly loaded machine; each is the median of four runs, which differ by about 10%.

| Without | Install, ns per entry | Scan, ns per entry |
| --- | ---: | ---: |
| (nothing undone) | 257 | 78 |
| Splitting leaves before a chunk's entries arrive | 326 | 80 |
| Entries in hash order (exports were in item order) | 453 | 125 |
| Scanning whole leaves without hashing their keys | 240 | 98 |

- **Presplit.** A split reads and hashes every entry of its leaf, and in hash order the same entries were split again and again.
  The chunk's own hashes give their density, so the wire format needs no entry count, and a node with little memory builds an index
  only for what has arrived.
- **Hash order** also decides where cells lie. A node that loaded in that order later scans nearly sequentially.
- **Yielding.** On one core the reading goroutine drained all chunks before the writing one sent the next requests. Side by side on a busy
  machine, yielding after a large read took the time from 12.7 s (11.0-15.9) to 10.3 s (7.0-13.3), at equal CPU time.
- The socket dropped its write buffer above 512 KiB, so a donor regrew it for almost every write. Its own gain was not measured.
- Wrong guess: the benchmark polled `/metrics` 20 times a second, which was 6% of the recipient's core. It now polls the status.

Touching memory ahead on a second core would hide the host's page faults, but the reference node has one core. It was not built.

## The hot pass could double the transfer

Frequencies age only on misses, so in a store that never evicts, every entry that was ever read counted as hot. A long-running donor would have sent
nearly everything twice. The first pass now takes the most frequent sixteenth of each leaf. That alone would have cost a node with
little memory the other read entries, so the full pass puts those first in each chunk and marks them. Skipping the first pass's entries in the second was
rejected: an entry that becomes hot between the passes, or is hot only at another donor, would be in neither.

## The window

One request per partition meant 31 x 256 KiB = 8 MB in flight. By arithmetic, that is a standing queue of 70-120 ms at 55 MB/s,
in front of every lookup. A fixed smaller window would idle the 80 ms links, and a rate would need tuning for each network.

The window now follows delay, as in TCP Vegas. It uses a round's *fastest* chunk, because a slow donor should not shrink it and a queue at the
recipient delays all chunks. The donor reports its own wait, which is subtracted. In a model of one shared link
(`TestTransferWindowFillsTheLinkWithAShortQueue`):

| Link | Utilization | Longest delay beyond the round trip |
| --- | ---: | ---: |
| 30 MB/s, 30 ms | 98% | 17 ms |
| 55 MB/s, 30 ms | 100% | 18 ms |
| 55 MB/s, 80 ms | 100% | 30 ms |
| 80 MB/s, 60 ms | 100% | 22 ms |
| 1 GB/s, 10 ms | 100% | 8 ms |

On real processes, one donor 80 ms away at the default 64 MiB/s warms 15M entries in 30.2 s, where the rate allows 27.3 s. The earlier limit of
four chunks per donor would have allowed 13 MB/s. The network emulator has no bandwidth limit, so the queueing figures come from the model only.

- Each existence filter has 800 KB at full scale, and all 31 came with the first chunks: 25 MB at the instant of the restart. A large filter now waits
  until its transfer's chunks have grown, and counts against the window. It can still take a real TCP connection more than one round trip.
- Equal donors were always taken from the first region, which would have sent nearly the whole 270 GB. Partitions now start at different regions.
- Transfers take turns, because one that is left over moves only a chunk per round trip. Mistake: a transfer also lost its turn after a cold report, which then expired
  before the other donor's arrived, and an all-cold fleet with 1,000 partitions per node never settled.

## A stalling donor

A random-fault run on starved cores never finished a handover. Each 50 ms stall made the recipient abandon its requests, and the donor still spent its rate on them.
`TestTransferFinishesAlthoughItsDonorKeepsStalling` reproduced it: 1 of 40 entries after 270 s, with 1,024 requests queued. A request is now abandoned only
after 500 ms of silence, and a new one replaces its predecessor in the donor's queue.

## Yielding to requests

[Transfers at the spare capacity](spare-capacity.md) has since replaced this controller and its floors.

### Problem

The window sees only the recipient's queue, and a donor had a fixed rate. On one-core machines whose tunnel shares the core, a cold restart was 99.97% fresh
at 24 MiB/s, and 100% only at a hand-set 10 MiB/s. At 400 machines, that rate did not make the region local within 125 s.

### The test bed

`deploy/scale` on one machine, in network namespaces. One node per region has one core, which it shares with a single-threaded TUN relay. The relay adds the round trips of 30, 60 and 80 ms,
and spins for 50 µs per packet and 10 ns per byte; twice that in r0, the slow donor that also serves r1's reads. A second node per region has no relay. Each node holds 7.5M entries (0.9 GB), and a
generator in r1 offers 45,000 reads/s. The Go client avoids warming nodes, so the 250 RESP reads/s, which do not, show a recipient's queue. The machine was busy with other work.

### Options

Three alternating runs each:

| Variant | 99% local, s | p99.9 of r1, ms | Late RESP reads |
| --- | --- | --- | --- |
| Fixed 64 MiB/s | 23.5, 22.8, 22.8 | 106, 108, 108 | 1.7%, 1.4%, 1.6% |
| Fixed 10 MiB/s | 45.9, 45.4, 45.7 | 48, 50, 57 | 0, 0, 0 |
| Controller, timer delay only | 30.7, 32.2, 28.3 | 106, 62, 120 | 1.0%, 0.01%, 0.4% |
| Controller, timer and ping delay (chosen) | 35.2, 35.5, 38.5 | 62, 63, 215 | 0, 0, 1.4% |

The chosen variant's third run also had 657 late reads of the Go client, and the other eleven had none. Three compilations ran on the generator's cores during it. A run before the series gave 34.6 s, 57 ms and 0.

With one node per region, so that the slow donor serves all reads, fixed 64 MiB/s was 99.68% fresh (21 s). Fixed 10 MiB/s (45 s) and the controller (31 and 35 s) were 100%. Fixed 24 MiB/s (22 s) was
100% too, but 1.1% of its RESP reads were late.

- **Timer delay alone is not enough.** The kernel gives a node its share of the core at once, while packets queue in the relay.
- **Two peers are pinged, and the lesser delay counts,** so that one busy peer does not slow its neighbors. A ping beside each chunk would be free, but it would measure the recipient too.
- **A target of 20 ms** instead of 10 took 31 s against 31 and 35 s, with a RESP p99.9 of 208 ms against 133 and 186. The lower target was kept.
- **Machine CPU use** was not built. It needs a threshold per machine, misses a full link, and the host's count differed from the guest's by a factor of 2.
- **A rate must not rise unless it is the limit.** The first version rose whenever a chunk had waited, and a burst is enough for that: it showed 53 MiB/s at a throughput of about 17.
- **A node without requests uses the maximum,** because a saturated idle recipient delays every ping. On the busy machine, five alternations of `bench recovery` (medians of three runs) took 5.9 to 7.9 s before and 6.7 to 9.1 s after, with
  unrelated commits in between. The controller's commit alone, with `--items 2000000` and medians of seven runs, took 3.7, 4.0 and 2.2 s against its parent's 3.7, 4.0 and 3.1 s; the final code took 3.5, 2.5 and 3.5 s. The
  recipient's CPU time per entry varies by a factor of 2 between runs, and the wall time stayed within 8% of its CPU time.
- **Donors now differ in rate,** and among 400 nodes a recipient has about one partition per donor, so its own requests in flight say nothing about a donor. It now prefers the donor that reported the shorter wait.
  The report halves each second, so that a slow donor is tried again.

In a model of one queue with 14 to 500 MiB/s to spare, the tests require 70% of that capacity and a delay of at most 20 ms.

### At 400 machines

With the default ceiling, the median node was warm after 72 s and the region 99% local after about 85 s. In the first seconds, eleven sampled donors hardly queued: 88% or more of each one's samples were under 5 ms.
Five sampled recipients were near their minimum at under 50% CPU, with 21% to 63% of their samples over 10 ms. A profile points to the first touches of memory. Two faults showed.

**One node took 111 s,** at 16 MiB/s. Its packet rate was low in the middle of the transfer and not at its end, so no partition was left over. Two causes were reproduced on the test bed, where the minimum rate means about 37 s:

| The recipient | Neither change | Window accepts 40 ms more below the minimum rate | Unused rate carries over for 50 ms, not 20 | Both |
| --- | --- | --- | --- | --- |
| Loses its core for 10 to 50 ms, 30% of the time | 42.7, 41.8, 42.5 s | 43.0 s | 37.5, 38.1 s | 37.5, 38.4 s |
| Gets 25 ms of constant delay during the transfer | Not run | Not run | About 8 MiB/s; not warm after 48 s | 38.0 s |

The first guess was that stalls shrink the window. They do not, because the fastest chunk of a round escapes them; a constant delay does, to 1 MiB. Which of the two the real node had is not known.
Holding the minimum has a cost: the stalled recipient is then at 97% CPU, and 0.3% to 1.1% of its RESP reads were late, against at most 0.12%.

**Snapshots competed with the transfer, and then with the hosts.** A periodic round wrote incomplete partitions, which the next round had to write again. Afterwards 130 nodes wrote 2 GB each at 32 MiB/s, and
the origin's machine, on the same hosts, lost 330% of a core to steal for 30 s. A round now skips a partition that is being received, and writes first snapshots at 8 MiB/s. It spends at most one interval on them, so that the
partitions already written append their changes in time. A node is therefore without a whole snapshot for four minutes instead of one, while its donors hold the same data. The gain of these two changes was not measured.

## Compression, and a recipient without clients

One 256 KiB chunk of random keys, 100 times on one busy core, per entry:

| Data | Bytes | Codec | Bytes after | Encode, ns | Decode, ns |
| --- | ---: | --- | ---: | ---: | ---: |
| Base | 122 | s2 | 114 | 94 | 7 |
| | | zstd, fastest | 112 | 637 | 10 |
| `--text-values` | 110 | s2 (chosen) | 65 | 189 | 23 |
| | | zstd, fastest | 42 | 684 | 88 |

By arithmetic, zstd is about a fifth faster for a recipient on a network that costs 15 ns per byte. It holds the donor's event loop for 1.6 ms per chunk, though, and on a fast link makes the donor
three times slower than the recipient. It was not run on a fleet. A chunk that keeps over 80% of its size is sent as it is, and 63 times its size follow without an attempt.

- Mistake: a chunk's size was still bounded by 20 ms of the rate *before* compression. A slow donor of compressible values then sent one entry per round trip, never queued, and so looked like the best donor.
- The receive rate yielded to other nodes' lookups, of which a warming node always gets a few, so it stayed at its floor although routers sent the node nothing. It now yields only to the node's own clients.
  Its gain was measured only together with the router's change, which keeps writes away from a warming node.
