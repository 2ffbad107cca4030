# 400 machines behind gateways, and 384 in shards

## Problem

The gateways had run on 60 machines, with 36 cores for 60 nodes and 1,000 clients per region. The reference fleet allows them a third of the nodes' cores, and has 10,000 clients per region.
Shards had run on one machine only. The provider refused more than 500 machines, so the planned 840 nodes did not run.

All machines are shared VMs whose traffic passes through a tunnel on their own cores, and they were taken as they came. Their speeds differ by a factor of 2 to 4, and a host takes up to half of a
machine's CPU time for minutes. A one-core node is saturated at about 72% by its own count. Regions are 30, 60 and 80 ms apart, each node holds 15M entries, and every link has TLS.
To save machine time, the plans ended early: `steady` scores 40 s, and a restart 90 s at full size and 65 s on 60 nodes. A shorter window makes the same misses weigh more.
**No run below violated a promise or returned a wrong byte.** Bold figures miss their target.

## One region at full width

A rehearsal on 60 nodes cannot show what depends on the number of clients or gateways, so one real region ran first: 133 nodes, 11 gateways of 4 cores, 2M reads/s, no fault, commit e20f79c, 10 to 20 s scored.

| Clients | Fresh, % | Gateway machine, cores | Handshakes, share of the gateway's CPU |
| --- | ---: | ---: | ---: |
| 10,000 mixed | 47.6 | 3.0 | 38% |
| 10,000 RESP | 34.9 | 3.0 | 40% |
| 1,000 mixed | 83.8 | 2.4 | 7% |
| 10,000 mixed, half the load | 98.2 | 2.2 | None seen |
| 3,180 mixed on 7 gateways of 2 cores, the same load per core | 40.9 | 1.4 | Not measured |

The nodes were 28% busy. Weights diverged by noise, and each gateway closed a quarter of its connections every 250 ms, so the handshakes sustained the overload. A gateway also moved over 30,000 packets/s
each way, at half the load too. [The gateway's journal](gateway.md) and the commits have the fixes. After them, the same load and clients per gateway were 100% fresh on 60 nodes.

## 60 nodes

Three gateways of 4 cores and 1,500 clients per region at the reference load; the clients grow with the load. At 1.82 times that load, a gateway has its full-size share. Donors have a day of access frequencies.
Every burst was answered in time for one origin read.

| Commit | Data, load | r1 fresh from the restart, % | Other regions, % | 75% local, s | 99% local, s |
| --- | --- | --- | --- | --- | --- |
| Target | | 99.999 | 99.999 | 5 | 40; JSON 25 |
| 8f35454 | Base | **99.9971** | 100 | **34** | **47** |
| 8f35454 | JSON, 1.33 times | **99.968** | 99.9995 | **26** | **34** |
| d53cfd4 | Base, 1.82 times | **99.9985** | **99.987** | **13** | **Over 65** |
| d53cfd4 | Base, silent | 100 | 100 | **8.1** | **59** |
| 3cf1743 | Base | 99.9998, **99.9987**, **99.9983** | 100, 100, 99.9998 | **8.1, 8.1, 8.1** | **63, 64, over 65** |
| e071278 | Base, three fleets | **99.03**, 100, **99.9977** | 100, 100, 100 | **7.9**, 3.3, **8.1** | **64, 52, over 65** |
| e071278 | JSON, the same three | 99.9996, **99.9973**, **99.9896** | 100, 99.9998, 99.9995 | **8.1, 7.4, 8.1** | **Over 65, 44, over 65** |

- The median node is warm after about 35 s, and the slowest after up to 80 s. The slowest sets the time to 99%, and the slack that d53cfd4 added for the fresh share made it longer.
- The recurring 8.1 s is the burst: its reads come from the origin 8 s after the restart, and take that second below 75% local.
- The 99.03% was a gateway's overload late in the run. Most other misses fall in the first 3 s after the restart. One run of 3cf1743 had 99.985% from the fault, and about 30 further origin reads.
- The slowest page of the silent run took 243 ms, after the restart.
- At d53cfd4 the trim past 2 nodes was 99.9955% fresh, and the 90 s pause 99.9988%. A log pause was over in 0.5 s. With every node wiped, the origin ran at 95.6% of its budget, and **99.88%** of the reads were answered or refused in time.

With Go clients straight to the nodes of 2 shards:

| Commit | Reads/s per node, clients per region | r1 fresh from the restart, % | Cause |
| --- | --- | ---: | --- |
| 8f35454 | 75,000, 7 | **97.2** | Rounds of 3 ms saturated the nodes' machines, whose node process used 20% |
| d53cfd4 | 36,000, 28 | **90.3** | A client below its own message budget ignored the node's spacing: 8,700 batches/s per node |
| 3cf1743 | 36,000, 28 | **99.45** | Donors saturated by 56 senders |
| e071278 | 75,000, 7 | **99.43** | Refusals in the first 2 s after the restart |
| e071278 | 150,000, 7 | **62.8** | Clients on slow hosts saturated at 430,000 keys/s, so the nodes' limit was not reached |

None was 99% local within 65 s. Without a fault, d53cfd4 at 150,000 kept the median node 51% busy, and was **94.6%** fresh because 2 of 21 generators fell behind.

## 400 nodes

2 billion keys, 6M reads/s, 150,000 writes/s, one shard. Each region has 11 gateways of 4 cores, and 10,000 clients on 20 generators of 3 cores.

```sh
fleet/host.sh HOST DATA OUTPUT run PLAN TIME 1 native=5000,standalone=2500,cluster=2500
```

| Commit | `steady`: fresh, % | Page p99, ms | Writes, % |
| --- | ---: | ---: | ---: |
| Target | 99.999 | 50 | 99.99 |
| 293b615 | **99.72** | **179** | **99.95** |
| c2200a9 | **99.79** | **154** | **99.98** |
| e610ad8 | **98.37** | **300** | **99.00** |

| Commit | Restart of 130 nodes | r1 from the restart, % | From the fault, % | Other regions, % | 99% local, s | r1's writes, % | Burst in time, % |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Target | | 99.999 | 99.99 | 99.999 | 50 | 99.999 | 100 |
| 293b615 | Cold | **98.32** | **98.38** | **98.25** | **87** | **99.35** | **96.1** |
| c2200a9 | Cold | **99.68** | **99.71** | **99.75** | **Over 90** | **99.90** | **98.8** |
| c2200a9 | Cold | **99.83** | **99.78** | **99.71** | **84** | **99.99** | **99.9** |
| c2200a9 | Silent | **88.74** | **90.76** | **93.88** | **Over 90** | **93.67** | **88.8** |
| e610ad8 | Silent | **99.57** | **99.47** | **99.72** | **80** | **99.96** | **99.6** |

Every burst cost one origin read. The silent runs restart 20 s after the fault, because a partition or a heal takes about 7 s to reach all machines.

| Commit | Plan | Result | Target |
| --- | --- | --- | --- |
| c2200a9 | Trim past 10 paused nodes, each of which counted a gap | r1 **99.77%**; not 99% local 40 s later | 99.99% |
| c2200a9 | 90 s pause, in the same run | r2 **99.60%** | 99.99% |
| c2200a9 | Log pause of 4 s | **Not back to 99.9% within 12 s** | 3 s |
| c2200a9 | Then every node wiped | **91.5%** of the budget; **89.8%** answered or refused in time | 95%; 99.9% |
| e610ad8 | Log pause of 4 s; 57 of 59 generators' results | 98.4% after 2 s, and then **98.3% to 99.6%** | 99.9% in 3 s |
| e610ad8 | Then every node wiped; the same 57 | 95.6% of the budget; **94.9%** answered or refused in time | 95%; 99.9% |

Three machines were lost around the runs of e610ad8: a generator before them, and a cache node and an admission server during the last two or between them. Its steady run followed the silent one; why it was worse was not traced.
The machines were released before two results of the last run were collected, so its figures and its verdict cover the other 57.

1. **Gateways on slow hosts cost 0.2% or more in nearly every run.** The median gateway machine is 55% busy and the median node 27%, but hosts took 0.6 to 1.6 cores from about 5 of the 33 gateways at a time, and those had 90% of
   the steady misses. Their queue is in the tunnel, which the process did not see. c2200a9 lowers a gateway's weight by its ping delay; one run each shows no clear gain.
   Not tried: more gateway cores than a third, and a choice of machines, which [the first 400-machine runs](scale.md) made for their large ones.
2. **Donors saturate for the first 6 s after the restart,** in both other regions, while they send only 2 MB/s. That was half of the misses at 293b615, and the first 10 s had 80% to 92% of r1's at c2200a9.
   The first guess was the transfer's rate. A donor's process used only 15% to 20% then: a quarter for scans, and a tenth for handshakes. Between the two commits, gateways began to avoid cold nodes and to bound their hedges;
   those gains were not measured apart. Recipients also pinged each donor once per round trip, which eedc092 ended.
3. **Clients converged on one gateway per region** in the silent run of c2200a9, for 60 to 90 s. The last gateway with full weight could not lower it. e610ad8 compares a weight with the median peer's.
   One silent run of that commit had no such collapse, although one of the same two gateways still had the most misses.
   The log pause of c2200a9 had the same refusals, so it was probably the same fault.

## 384 nodes in 4 shards

The load per node is that of the planned 840: 13.7M reads/s and 343,000 writes/s in all, on 1.9 billion keys, from one Go client per generator. The targets are 99.99% fresh, and 99% local in 60 s.

| Commit | Clients per region; keys/s of each | Steady, % | r1 from the restart, % | Other regions, % | Local |
| --- | --- | ---: | ---: | ---: | --- |
| e071278 | 16; 286,000 | **99.36** | **97.56** | **97.04** | **75% after 64 s, about 96% after 90 s** |
| e610ad8 | 27; 169,000 | **98.24** | **97.64** | **97.45** | **Under 75% after 90 s** |

- In the steady runs the nodes were 34% and 39% busy, the origins 46%, and the log leaders 27%. Nearly all misses were those of 5 and of 4 generators on slow hosts, whose Go client fell behind. The other 43 of the first run missed 366 of 490M reads.
- More and smaller clients did not help: the worst host still could not carry its share, and 54 senders saturated the donors in the restart, with a worst second of 22%. With 16, the twelve healthy generators of r1 had 99.96%.

## The generator and the checker

- **CPU.** Scoring and checking were a small part of a flat profile, so they were left alone. A generator uses 2.0 to 2.5 µs per key with one Go client, and 6.5 µs with 500 clients, whose messages dominate.
- **The hottest keys.** At 30M reads/s, one checker would get 43M operations of one key. Sampling colder ranks instead would leave the key with the most races unchecked, so every write is kept, and the pages of a part of every 230 ms.
  The check then ends within about 15 s of a run of 1.5 billion reads.
- **Lost runs.** Three on 60 nodes and five at full size gave no result: a generator began before the nodes listened, before the previous one had ended or after the start time, or its machine was lost.
