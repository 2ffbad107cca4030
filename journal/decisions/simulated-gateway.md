# Gateways and routers in the simulation

The router and the gateway were written without a seed ever running them. They now run over virtual byte streams against the production native server, and
the checker treats a gateway as a node. Their load is added to the nodes', so a seed costs about 0.15 CPU-seconds instead of 0.09.

## Found

| Finding | Seeds | Fix |
| --- | --- | --- |
| Requests at a gateway ended after their timeout, mostly merged reads by a few milliseconds | 53 of 200 | The deadline leaves room for merging and for the router's tick |
| With that fixed, a write that expired before an earlier one waited for it, directly or in the relay, by up to 0.65 s | 21 of 700 | A timer for such a write; the relay refuses it |
| A client never became ready, because its region's only node had gone before its first map | 3 of 4,000 | The simulation was wrong: that is the documented error for an unknown region |
| A batch's heap passed 6 GB within 150 seeds: the native server's `sync.Pool` keeps a finished seed reachable | | A memory limit |

Seeds 1,001 to 7,000 broke none of the four promises.

## Aiming

The table counts the seeds of `TestGatewaySeeds` that fail when one rule is removed. In the first schedule, three of these were first caught at seed 43 or later,
and the last never. Since then, two thirds of the seeds send few or no writes through the gateway, because those raise its floors; one fault lets proofs age
while replies are slow; and each seed has one kind of fault. These changes were not measured separately.

| Rule removed | Failing seeds, of at most 60 |
| --- | ---: |
| A copy below a returned version is dropped | 57 |
| A write raises the floor | 23 |
| A new copy is at or past the floor | 20 |
| A read raises the floor | 9 |
| The floor after a restart is a head | 9 |
| A copy expires by its evidence's age | 5 |
| A marked-stale reply goes only to reads that allow it | 3 |
| A merged read is judged by its own start | 1 |

The last two are not kept as mutants of the simulation, because any change to a trace could let them survive.
