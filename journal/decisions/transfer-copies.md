# The serial work of a transfer, and slow donors

## Problem

With [workers](workers.md), four cores warmed a node 1.8 times as fast as one, and eight 2.0 times. The targets are 3.5 and 6. On separate machines, the slowest node took over twice the median's time.

## Roofline

Shares of each process in `bench recovery --items 3000000` on one core (`perf`, one run on a busy machine, before the changes):

| Recipient | % | Donor | % |
| --- | ---: | --- | ---: |
| Install | 37 | Scan | 40 |
| Socket reads and TLS | 20 | TLS | 21 |
| The kernel's zeroing of new pages | 18 | Socket writes | 12 |
| Parsing and hashing | 11 | | |

No item dominates, so one core is near what this design allows. The time to warm is about 0.4 s plus the recipient's 2.9 CPU-seconds divided by its cores.
The 0.4 s are the start, and the 0.3 s in which a restarted node expects clients and [keeps its rate low](spare-capacity.md#too-little-slack).
**That bounds the gain at 2.9 times on four cores and 4.3 on eight, so neither target can be met at 9M entries.** The wait stays: without it, reads were late in a restart's first seconds.

## What was serial

A build that timed the turns and the sections showed about 120 µs per chunk in turns but outside sections, at each end, on four shared and busy cores. A chunk's whole budget on eight cores is about 85 µs.
Both ends copied the chunk in a turn, from memory that another core had just written.

| Change | Mechanism |
| --- | --- |
| The recipient keeps the socket's frame | `Link.RetainInput`. The copy is gone. |
| The socket's writer encodes the donor's chunk | `rpc.SendBulk`. The copy is on the core that encrypts it, and small replies pass the chunks that wait. |

The turns' work outside sections is now 4% of the recipient and under 3% of the donor, on two cores. Compressed chunks and those under 128 KiB are still copied in the donor's turn, because
their buffers would hold several times the bytes that the connection counts. The simulation has no sockets, so it copies as before.

## Results

6c83d086 against 3eb55d13, alternating on a 32-core AMD EPYC machine. Each figure is the median of two or three transfers of 9M entries. The one-core runs were at the same time as the others, on other cores.

| Cores | Before, s | After, s | After, without the prefetch, s |
| ---: | --- | --- | --- |
| 1 | 3.26, 3.65, 3.21 | 3.33, 3.21, 3.16 | |
| 4 | 1.62, 1.63, 1.58 | 1.59, 1.54, 1.62 | |
| 8 | 1.67, 1.46, 1.46 | 1.45, 1.36, 1.35 | 1.38, 1.36, 1.29 |

A one-core donor takes 183 to 195 ns per entry instead of 202 to 229. Eight cores gain about 7%, and one and four show no gain. Valkey took 7.12, 7.38 and 6.63 s on one core.

**Wrong guess:** that the copies were the limit. Eight cores still take 1.36 s against a bound of about 0.8. An entry costs the recipient 320 ns on one core, 410 on four and 510 on eight, which explains
0.2 s of the difference. The rest is idle time whose cause was not found: no profile was taken on idle cores. The barrier and the one request per partition are the next suspects.

**Prefetching** each batch's entries and their sets of hot copies (rejected; 305aa940) gained nothing on eight idle cores, although that lookup was 7% of a profile on busy ones.


| Not built | Objection |
| --- | --- |
| Parsing in the section, which saves a move between cores | Each turn would be a third longer, for every other event too. |
| Chunks of 1 MiB | Fewer barriers, but every memory bound of a small node counts in chunks. |
| Prefaulting by a raw system call, so that the runtime starts no ninth thread | One slow first touch would hold a one-core node's requests. |

## Recipients take work from slow donors

A recipient chose each chunk's donor by the wait that the donor reported. A donor behind a slow link, or on a machine whose tunnel is starved, answers at once and reports none, so it kept its partitions.
The cost is now the chunk's whole time beyond the link's least round trip. The recipient's own queue adds to every donor's alike.

`TestRecipientTakesWorkFromADonorWithASlowLink` with other capacities, in virtual time: 8 MB from two donors at a round trip of 30 ms.

| One donor's link, MiB/s | Warm before, s | After, s | That donor's MB before | After |
| ---: | ---: | ---: | ---: | ---: |
| 1 | 2.52 | 0.75 | 2.2 | 0.3 |
| 2 | 1.59 | 0.70 | 2.4 | 0.5 |
| 4 | 1.06 | 0.66 | 2.7 | 0.8 |
| 8 | 0.77 | 0.64 | 3.2 | 1.4 |
| 1,024 | 0.51 | 0.51 | 4.0 | 4.0 |

It was not run on separate machines. The slowest node there was a slow recipient, which this does not help.

## A slow recipient sheds partitions: design only

Each heartbeat would carry the node's bytes still to receive and its rate. Once a node's remaining time exceeds 1.3 times its region's median, the controller makes a warm neighbor
the successor of that node's least complete partitions. The neighbor copies them from the other regions, and the existing handover moves them. Later they return, from a local donor.

- A neighbor needs the memory: a sixteenth more for two partitions of 32. A full store would evict for them.
- Transfers take turns, so all partitions are equally incomplete, and moving one discards what has arrived. A slow node should first finish its partitions one after another.
- It must not start while every node is slow, and needs a bound on the moves per epoch, because each map reaches every client.

## Donors at capacity

The donor's [idle time](../defects/warming/busy-donor-kept-sending.md) is unchanged. In one run of `region-wipe-at-capacity` on four contended cores, the other regions' late reads began in the second after the kill,
10 s before any transfer, when the redirected load arrived. That run is too noisy for a verdict, but it had no late read in the seconds of the transfer. It points to the shedding of failover reads and not to the donor's scans.
