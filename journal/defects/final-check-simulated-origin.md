# An independent check of each promise on the simulated origin

A model that wrote none of the product listed the promises of the requirements and the manual, recorded clients on real processes under faults, and judged the records. Its recorder and checker are model-written,
extend an earlier model tester's, share only the public Go client with the product, and are not in this repository. [PostgreSQL](final-check-postgres.md) has its own check.

**No record broke a promise.** Reading the code found three defects, which no run on real processes showed: [two that exceeded the budget](admission/reads-outlived-a-handover.md) across an origin failover, and
[a false confirmation of an epoch](origin/deposed-leader-confirmed-a-delayed-grant.md). All three are fixed.

## Method

- **Runs.** 20 fleets of 2 to 6 cache nodes, on 4 cores of a saturated machine, from 01360d64 to d004170a. One was built with the race detector, which reported nothing.
  The five runs of d004170a, which has the fixes, had 2.5M of the 9.3M operations.
- **Clients.** RESP2 and RESP3 pipelines (6.0M operations) and HTTP (0.6M), at nodes, gateways and sidecars. The Go client through gateways, without them, with its near cache, and with cancelled calls (2.7M). Four fleets required TLS and credentials.
- **Values.** Each written value names its write, key and size, and every byte is compared. They have 0 to 1,000,000 bytes. A base value is compared only with other reads of its key.
- **Faults.** 627 faults and operator commands, up to four at once: kills, pauses, SIGTERM, dropped and reset connections, cut regions, and wiped, old or corrupt disks. For origin replicas also promotions, a pause or kill during a handover,
  a deposed replica with an outbox, and `create-log`. Nodes adopted memory 99 times, and rejected it 8 times after a crash or beside a changed disk. Runs also had evictions, trims past a paused node or standby, and two shards.
- **Outcomes.** 6,728,449 fresh, 28,679 marked-stale and 2,170,025 refused reads; some runs keep the budget or memory exhausted on purpose. 243,156 acknowledged, 39,554 refused and 14,648 unknown writes, and 47,430 failed conditions.

## Promises

A count is the number of times that the rule constrained a reply.

| Promise | Source | Checks | Violations |
| --- | --- | --- | --- |
| The budget holds in every sliding second, summed over a shard's replicas, and no read is rejected | Brief, guarantees, origin failover, shards | 849,923 origin reads; peak 400 of 400 | 0 |
| No read that is sent 2 s after a version returns an older one as fresh, by version and by content | Brief, guarantees, Go client | 5,881,891; 4,246,035 | 0 |
| Marked-stale only where allowed, and within `max_stale` | Brief, guarantees | 28,679; 26,527 | 0 |
| Monotonic for each node, gateway and sidecar, across restarts | Brief, guarantees, gateway, sidecar, recovery | 4,658,706 | 0 |
| An acknowledged write is visible at once on its node | Guarantees | 2,339,217 | 0 |
| A connection's reads and writes keep their order | Guarantees, gateway | 2,362,416; 69,577 | 0 |
| A value has the bytes of a write of its key, and each version has one content | Guarantees | 6,651,991; 5,411,837 | 0 |
| Acknowledged writes survive | Brief, guarantees, origin failover | The staleness rules, and a last read of up to 6,000 written keys at every process | 0 |
| Versions rise with each write, and are acknowledged once | Brief, origin failover | 196,163; 11,458 | 0 |
| A write applies once, and not if it was refused or its condition failed | Guarantees, conditional writes | 4,572,489; 3,645,728 | 0 |
| An unknown write precedes its connection's later writes, and any that is sent a request timeout later | Guarantees | 54; 14,447 | 0 |
| `STRICT` | Guarantees | 1,148,869 | 0 |
| `MINVERSION`, and its error | Guarantees | 141,366; 6,581 | 0 |
| The key met the condition just before a successful write, and one write replaces each expected value | Conditional writes | 56,611; 33,713 | 0 |
| A condition fails only on a state that does not meet it | Conditional writes | 6,525 | 0 |
| No later read on that node, and no `STRICT` read, is older than that state | Conditional writes | 648,932; 290,589 | 0 |
| Pipelined conditional writes and reads get the replies of a sequential model | Conditional writes, protocols | 235,968 | 0 |
| The near cache hides no write of its client, and answers no `STRICT` read | Go client | 49,854; 62,014 | 0 |
| Every reply is well-formed | Protocols | 9,336,862 | 0 |
| Every process is ready within 45 s after the faults, none exits by itself, and nodes and gateways keep their memory limits | Recovery | 20 runs | 0 |
| A node that is paused for 90 s, during 3.2M writes; then 50,000 reads of one key while its region restarts empty | Brief | 1 run | 0 |
| Access levels over HTTP and for a sidecar's conditional writes; a sidecar's last answer came 0.9 s after a revocation | Security, sidecar | 19 probes | 0 |

The loss of the only current store, after a [restart of the log](log/restart-forgot-silent-standbys.md) beside a stopped standby, left no replica able to take over before that fix, and lost nothing after it. The failing run is not among the 20.

## Whether the checks can fail

- 287 violations of the 30 rules on records were planted in copies of one record. The checker reported 280, and at least one for every rule. The other seven, in the rules on failed conditions and unknown writes, have [four causes](#the-missed-plants).
- A build with three defects failed 11 of those rules, the budget's and the sequential model. It adopted memory without a replay, judged conditions without the commit's earlier writes, and reused permits after half a second.

## Not covered

- Reply times and refusals were recorded and not judged, because the cores were shared. In several runs some replies came over 1.25 s after their request, and the latest after 3.7 s.
- The budget comes from the origins' own counts for each millisecond.
- Whether a node had applied an invalidation cannot be seen from outside.
- The reference fleet's scale, wrong clocks, power loss, rolling upgrades, rotation of certificates, Unix sockets, systemd itself, and lists, which need PostgreSQL.

## A second review

Another model that wrote none of the product reviewed the four fixes, examined the missed plants, and aimed at requests that are in flight to PostgreSQL during a change of the active replica.

### The fixes

| Fix | Result |
| --- | --- |
| [The trim after a log replica's restart](log/restart-forgot-silent-standbys.md) | **Incomplete, and now fixed.** A standby that was copying rows counted as the second store. |
| The permits of unanswered reads | Right for replicas, also in consecutive handovers. The suspension revokes a scan's permits, so those need no wait. |
| The pending lowering | Right for replicas. Each tick repeats the check, so it cannot stall. |
| The delayed grant | Right. A claim that was first sent long ago costs one more linearizable reply. |

Reading found two cases of a *single* origin. Neither was reproduced.

- Admission assumed that a single origin which suspended its shares has exited. If it is paused during its last 200 ms with undecoded reads, and a copy takes its address, it could execute those within its lease of 2 s.
  Admission leaves a silent connection only after 3.5 s, so this also needs a reset that reaches admission and not the origin.
  Such a read now keeps its permit for the lease, as with replicas. `TestUnansweredReadKeepsItsPermitForTheSingleOriginsLease` failed before. A restart's unanswered reads thus withhold their permits for 2 s more.
- Still open: a single origin starts the second of a pending lowering before its claim. If its predecessor still reads on another machine, it reports the lower budget as in force too early. No read exceeds the earlier budget.

The [audit of a restored budget](final-check-seeds-and-formats.md#findings) now has a deterministic expected-failure test. Promise 1 holds there: each of those reads was made while the requested raise was in force, and kept it.
It was not fixed, because the audit's entry also sets its limiter, and a successor cannot know a raise that the log lacks.

### The missed plants

The first record no longer exists, so the same plants were repeated on a new one, up to 60 for each of these rules.

| Rule | Missed | Cause |
| --- | --- | --- |
| No later read on the node, and no `STRICT` read, is older than the state that failed a condition | 41 of 60; 10 of 60 | **A blind spot.** The checker set no bound if the last known state already failed the condition. |
| A condition fails only on a state that does not meet it | 2 of 60 | A faulty plant: in the one that was inspected, a concurrent write explains the failure. |
| The same | 1 of 60, in a second record | **A blind spot.** The checker let a later write of the same connection explain the failure. |
| An unknown write precedes later writes | 5 of 41 | A faulty plant. It erased the write's version, which no read had returned. |

Other rules reported each of these plants except that of the third row. With a bound for every failed condition, two new records of 625,468 operations under faults had no violation in 151,407 and 60,877 checks of the first row's rules,
and all 240 plants of those were found. The second of them also had the connection's order.

### PostgreSQL

The recorder of [the check on PostgreSQL](final-check-postgres.md) got seven new faults, with budgets of 400 and 200 rows. They pause the active replica for 550 to 790 ms, or hold one direction of its query or write connections for 650 to 1,500 ms, or both,
with and without a promotion. The second of two runs had a synchronous standby. Each of their 49 steps changed the active replica.

| Rule | Checks | Violations |
| --- | --- | --- |
| The budget, by `pg_stat_statements`; the peaks were 356 of 400 and 172 of 200 | 11,010 | 0 |
| A connection's writes apply in order, unknown ones too | 43,583 | 0 |
| An acknowledged write survives; a refused one was not applied | 39,599; 81,075 | 0 |
| A condition held before its write; a failed one was false | 673; 665 | 0 |

The other 14 rules held too, over 762,133 answers and 1,200 batches. The machine was overloaded, so most writes were refused or unknown. Reading found no gap either: a successor ends its predecessor's backends before it
writes or reuses a permit, and a replica confirms its epoch after it opens a connection.

An earlier run passed, but its faults hardly ever reached the active replica. The recorder took a replica with a backend named `lodestar-replica0` for inactive, and the stream keeps that name after a takeover.

### The scale test

The figures of the [last runs on separate machines](../decisions/where-the-time-goes.md#questions-for-the-last-code) match their reports. The spot samples and profiles of the large nodes, and the withheld time of the gateway in `trim-and-pause`, were not checked.
The burst also addressed the sidecars of other machines. Those reads went to the generator's own sidecar under another name, and would have failed on a machine without one. Every generator of those runs had one, or the fleet had none. The burst now skips them.
