# What a team would build instead

The question was whether Lodestar earns its complexity on the main job. `bench/alternatives` gives two Valkey designs the baseline's load, faults and
checker. The figures are in `docs/reference/performance.md`.

## Making it fair

Each doubt went in Valkey's favour.

- The database is a map in the benchmark's process, with the same delays and no sync.
- Each region has one application process, so coalescing is perfect, and one limiter serves all regions, so the cold one can use the whole budget.
- Cache-aside sends its deletes from the database's region. A delete from a distant writer would leave a fill more time to overtake it.
- Replicas sync without delay, disk or compression, and stop answering after 2 s without their primary, the least that a ping period of 1 s allows.
  With Valkey's defaults they would go on answering.
- Both use rueidis with automatic pipelining, and fail over to the next region at the first error. A pooled client would have needed about 500
  connections across a 60 ms path, by calculation, and was not tried.

## What the runs showed

- **Cache-aside fails before the fault.** 4,500 deletes a second in each of three regions cause more refills than the budget of 1,200, and only 75%
  of reads are answered in time. After the restart the cold region gets 17%, and a minute changes little. Its race between a fill and a delete
  gave 198 to 397 stale reads per run, one of them 25 s old, with no network fault at all.
- **Replicas tie on the main job, and warm twice as fast here.** That was not the guess. At 750,000 keys a shard a full sync takes under 2 s,
  while Lodestar's donors are held to their transfer rate and its client returns only to a warm owner. Replicas also lose no write when a
  cache dies, because writes go to the database directly.
- **The cold restart alone does not separate Lodestar from replicas**, so a second fault was added: a cut between r1 and the database's region.
  Replicas then serve replaced values for about 3 s, and r1 cannot write.

Not measured: the restart of the primaries' region, which needs Sentinel or Cluster, and a data set larger than memory, which replicas cannot serve.
