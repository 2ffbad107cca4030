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
