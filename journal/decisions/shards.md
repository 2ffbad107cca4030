# Shards

One origin took 600,000 to 700,000 writes/s at best, and every node linked to every other. The goal is 1.5M writes/s and 1,000 nodes.

A shard is the earlier fleet with a slot range. A node that follows several logs would have kept "any key at any node", but floors, proofs, leases and
snapshots all assume one index, in about 20 files. That was not built. Each role instead gets a view of the config file that looks like a file without shards.

## Where the range is stored

| Option | Cost |
| --- | --- |
| A field in the origin's descriptor and the log's checkpoint | Not built. Two new disk formats, and a field in the confirmation from which an empty replica learns its log. Snapshots and exports would still not say whose they are. |
| Twelve bits of the log's ID | Chosen. Every earlier ID is odd, so an even one can hold the index and the count. No format changes, and every offset, head and snapshot names its shard. A PostgreSQL log's ID keeps 35 random bits instead of 47. |

Ranges are multiples of 64 slots, not of partitions. The origin does not know the partition count, and `create-log` takes it from the file, so a range
that depended on it could move under the stored rows. The cost: a count that is no power of two needs 256 partitions, and three shards differ by 1.2%.

The node, admission and the origin each refuse a foreign key. The checks overlap, so a whole fleet would not show the loss of one; each has a test against mocks, and a mutant.

## The budget

A change seemed to need a coordinator: lower everywhere, then raise. It does not, if no part falls when the total rises. Any mix of two budgets' parts then sums to
at most the higher one. Giving the whole remainder to the first shard breaks that: of three shards it gets 2 of 2, and 1 of 3.

The first version gave each origin only its part of `origin.budget`. An override lasts until the configured value changes, and from 601 to 600 the second of two parts
stays 300, so that shard would have kept an override of 4,500 for good. An origin now gets the fleet's number, and divides it itself.

Lending an idle shard's part was not built. Slots spread misses evenly, and a hot key costs one read.

## What a node says about another shard's key

| Option | Result |
| --- | --- |
| Forward it | Not built: it restores the links between all nodes, and the node would need a gateway's floors. |
| `RETRYAFTER` | The first version. Clients would retry forever, and `CLUSTER SLOTS` sent them every slot. |
| Name the gateways in `CLUSTER SLOTS` | Not built: a fleet need not have any. |
| `MOVED`, and a slot map of all shards | Chosen. go-redis with redirects off reaches every key from one address. |

A node fetches the other maps on demand, so `CLUSTER` waits for them. With another shard's log dead, the first `CLUSTER NODES` took 455 ms; later ones do not wait.

## PostgreSQL

Markers and advisory locks were already random per session, and connections are named after the slot, so sharing a database took a slot name per shard and one filter.
The filter judges the old and the new key of an update separately, because a row can move between shards. A publication's row filter would save the transfer, but it
allows no user-defined function, and PostgreSQL has no CRC-16.

`create-log` reserves versions above all that the database's earlier logs assigned. That turned out to allow a change of the count, offline, with no further code.

## Simulation

No violation in 1,900 seeds of two shards, 200 of three and 900 of four. Each ends with a shard that stays dead.

## Writes

`go run ./bench shards` pins each shard's origin and three replicas to cores of its own. The replicas are 60 ms apart, with TLS and fsync. The keys are 2 billion at Zipf 0.99, from 100
connections per shard, and 70 subscribers per shard count every record. No cache node runs.

On one virtual machine of 32 AMD EPYC cores, three alternating runs of 12 or 15 s each:

| Cores and offered writes/s per shard | One shard, thousand/s | Four shards, thousand/s | Ratio of medians |
| --- | ---: | ---: | ---: |
| 5; 700,000 | 691 (620-694) | 1,760 (1,735-1,879) | 2.5 |
| 4; 800,000; data in memory | 619 (470-636) | 1,801 (1,188-1,835) | 2.9 |

I blamed the one disk for the first row, since four shards wrote about 1.4 GB/s. The second row shows that it was not the limit. In the first row each shard's load also had a Zipf
seed of its own, so the parts did not add up to the offered rate; they now share one.

The machine had about 25 of its 32 virtual cores busy, and an origin's CPU time per write rose from 3.7 to 5.4 µs. The shards share no process, so I gave each a machine of 8 cores
(`--shards-only`), with 4 cores and 700,000 offered writes/s per shard. Each machine alternated between a whole fleet of one shard and its shard of four, 15 s each. All runs were saturated, and refused 2 to 35%.

| Round | One shard, mean of four machines | Four shards | Ratio |
| --- | ---: | ---: | ---: |
| 1 | 453,286 | 1,898,178 | 4.19 |
| 2 | 498,112 | 2,139,480 | 4.30 |
| 3 | 543,891 | 2,086,156 | 3.84 |

Single runs of one shard ranged from 439,138 to 603,239, so a ratio above 4 is noise.

A profile at 200,000 writes/s has no single cost to remove. Of the servers' time, a third is in system calls, most of them socket writes; inserts in Pebble's skip list take 18%, and flushes and compactions 9%.

Ten minutes at 1,504,000 offered writes/s, with each shard on a machine of 8 cores (`--shards-only`), one run:

| Shard | Acknowledged/s | Refused | p99 | Maximum | Origin's cores | Origin's disk writes | Peak size of the origin; of a replica |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | 377,451 | 0.134% | 526 ms | 1,107 ms | 3.4 | 264 MB/s | 8.1; 1.1 GB |
| 1 | 350,940 | 0 | 142 ms | 591 ms | 2.9 | 277 MB/s | 7.8; 1.1 GB |
| 2 | 424,447 | 0.358% | 455 ms | 1,359 ms | 3.0 | 300 MB/s | 7.9; 1.4 GB |
| 3 | 348,904 | 0 | 136 ms | 478 ms | 2.8 | 264 MB/s | 8.3; 1.0 GB |
| All | 1,501,742 | 0.135% | | | | | |

- The hottest keys give one shard 13% more than the mean, so a fleet must be sized for that shard.
- The origin's disk writes are nearly twice those of a 12 s run (145 MB/s), which has little to compact.
- The retention was 20 s. At this rate the default `retention_bytes` of 8 GiB holds about 3 minutes, not 15.
- The refusals were not located in time. Shard 0's machine also refused 1.2% in a trial of 20 s.
