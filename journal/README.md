# Journal

`decisions/` has one file per design decision: the problem, what was tried, the numbers, and the wrong guesses.
`defects/` has one file per bug, grouped by subsystem. An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.

## Decisions

| File | Subject |
| --- | --- |
| [postgres-lock-budget.md](decisions/postgres-lock-budget.md) | Keeping reads within a share of PostgreSQL's lock table |
| [prior-art.md](decisions/prior-art.md) | Version fencing, coalescing and leases; why the log carries values |
| [baseline.md](decisions/baseline.md) | The commit that later versions are measured against |
| [first-release-figures.md](decisions/first-release-figures.md) | Every figure of the first release, with its conditions |
| [event-loop.md](decisions/event-loop.md) | State machines, batching, and detecting a paused peer |
| [install-path.md](decisions/install-path.md) | The one install path, fenced transfer chunks, gaps and held invalidations |
| [snapshot-changes.md](decisions/snapshot-changes.md) | Snapshots that append their changes |
| [bulk-transfer.md](decisions/bulk-transfer.md) | Warming a node at link speed |
| [spare-capacity.md](decisions/spare-capacity.md) | Pacing transfers without a high minimum rate |
| [frequency-tiers.md](decisions/frequency-tiers.md) | Read frequencies in chunks and snapshots, and the hot tiers of a transfer |
| [multi-core-warm-up.md](decisions/multi-core-warm-up.md) | Decoding chunks and answering other nodes outside the event loop |
| [workers.md](decisions/workers.md) | Bulk work on several cores, and a store of segments that share one limit |
| [transfer-copies.md](decisions/transfer-copies.md) | A transfer's roofline and serial copies, and taking work from slow donors |
| [transfer-messages.md](decisions/transfer-messages.md) | The packets, handshakes and scans of a region's warm-up, and its gradual start |
| [store.md](decisions/store.md) | Off-heap layout, lock-free reads and eviction |
| [executable-pages.md](decisions/executable-pages.md) | The executable's share of a node's memory |
| [kept-memory.md](decisions/kept-memory.md) | A restart that keeps the store in shared memory, against a snapshot that can be mapped |
| [churn.md](decisions/churn.md) | Tombstones, existence filters that grow, and a logarithmic read counter |
| [connection-loop.md](decisions/connection-loop.md) | Client connections as state machines on a loop |
| [hit-path.md](decisions/hit-path.md) | The RESP epoll loop, gathered lookups and their roofline |
| [read-roofline.md](decisions/read-roofline.md) | What the system calls alone cost a read, and prefetching in steps |
| [traffic-by-family.md](decisions/traffic-by-family.md) | Sampling reads by family and hot keys, and the commands of Redis tools |
| [large-values.md](decisions/large-values.md) | Copies, prefetches and buffers for values from 1 KiB to 1 MiB, and paired measurement on a busy machine |
| [log.md](decisions/log.md) | One Raft group, its storage, elections and rejoin |
| [log-model.md](decisions/log-model.md) | An exhaustive model of the rules that the log adds to Raft |
| [log-redundancy.md](decisions/log-redundancy.md) | Clean restarts with a replica down, and the spare |
| [log-replay.md](decisions/log-replay.md) | Replaying the log on a node, and serving it from a replica |
| [log-catch-up.md](decisions/log-catch-up.md) | Pacing replicas and nodes that are behind, after a heal or a leader's return |
| [helm-chart.md](decisions/helm-chart.md) | The image, the chart's secrets and scale-down, and a test without a kubelet |
| [network-bootstrap.md](decisions/network-bootstrap.md) | Creating a log on running processes, the permit for it, and reused addresses |
| [origin.md](decisions/origin.md) | Commits, publishing, shares and exports |
| [origin-epoch.md](decisions/origin-epoch.md) | Fencing a second origin |
| [active-origin.md](decisions/active-origin.md) | How clients and admission follow the active origin replica, and the length of a failover |
| [origin-replicas.md](decisions/origin-replicas.md) | Standbys that follow the log, atomic commits and the election |
| [shards.md](decisions/shards.md) | Shards of the origin and the log, and their write rates |
| [warm.md](decisions/warm.md) | Scanning the origin into a running fleet |
| [postgres.md](decisions/postgres.md) | Following a database that applications write directly |
| [conditional-writes.md](decisions/conditional-writes.md) | The origin compares a locked row, and a failed condition needs the evidence of an acknowledgement |
| [postgres-write-batches.md](decisions/postgres-write-batches.md) | Consecutive writes share a transaction where the catalogs show that they commute |
| [postgres-evidence.md](decisions/postgres-evidence.md), [postgres-model-test.md](decisions/postgres-model-test.md) | Positive evidence in the PostgreSQL origin, and the model that tests it |
| [shop-trial.md](decisions/shop-trial.md) | A shop through migrations, a repricing and a switchover, and a faster WAL sender |
| [cdc-core.md](decisions/cdc-core.md) | A core for all databases behind a connector interface, and how the simulation runs it |
| [sql-audit.md](decisions/sql-audit.md) | Comparing a production fleet with SQL, without false mismatches |
| [postgres-filters.md](decisions/postgres-filters.md) | Row filters, partial indexes, replica identities and generated columns |
| [bounded-reads.md](decisions/bounded-reads.md) | Keeping the rows that PostgreSQL reads within the permits |
| [origin-disk.md](decisions/origin-disk.md) | What a PostgreSQL origin must keep of a changed row |
| [rewarm.md](decisions/rewarm.md) | Which rewrites keep a family, and how a discarded one refills itself |
| [lists.md](decisions/lists.md) | Lists of child keys: their versions, their permits, and reading one with its children |
| [large-rows.md](decisions/large-rows.md) | Rows of any size in bounded memory |
| [postgres-isolation.md](decisions/postgres-isolation.md) | Keeping a large transaction, a discard or an unprintable row from affecting other families |
| [postgres-origin-replicas.md](decisions/postgres-origin-replicas.md) | Prepared sessions, slots and the fence of origin replicas, and keeping the caches through a crash of the primary |
| [slot-owner.md](decisions/slot-owner.md) | Keeping a second fleet from a replication slot |
| [postgres-standby-acknowledgement.md](decisions/postgres-standby-acknowledgement.md) | Replacing the probes of other hosts by the acknowledgement of promotable standbys |
| [postgres-standby-identity.md](decisions/postgres-standby-identity.md) | Asking each promotable standby itself, instead of telling WAL senders apart by name |
| [postgres-unlisted-standbys.md](decisions/postgres-unlisted-standbys.md) | Counting the primary's senders instead of attributing them to hosts |
| [versions-after-a-lost-origin.md](decisions/versions-after-a-lost-origin.md) | Versions that rise whatever the clock says |
| [admission.md](decisions/admission.md) | Permits, pacing and what to refuse |
| [budget-exchange.md](decisions/budget-exchange.md) | Keeping a lowered budget through a restore |
| [budget-history.md](decisions/budget-history.md) | One ordered history of changes of the budget |
| [placement.md](decisions/placement.md) | Assigning and moving partitions |
| [node-names.md](decisions/node-names.md) | The lease that keeps two processes from answering under one name |
| [node-identity.md](decisions/node-identity.md) | One identity in every reply, which never changes |
| [impossible-guarantees.md](decisions/impossible-guarantees.md) | Why no design prevents a resent write, a hidden pause, or falling versions under one name |
| [returning-region.md](decisions/returning-region.md) | A region that returns under other names or addresses |
| [reply-order.md](decisions/reply-order.md) | Monotonic replies on a pipelined connection |
| [client.md](decisions/client.md) | The Go client's protocol, routes and batching |
| [client-cpu.md](decisions/client-cpu.md) | The Go client's CPU time per key |
| [router.md](decisions/router.md) | One router for the Go client, the gateway and the simulation |
| [router-dispatchers.md](decisions/router-dispatchers.md) | A shared topology and a dispatcher per core, with one message per node and round |
| [compatibility-floor.md](decisions/compatibility-floor.md) | Deleting the wire versions before 774188c; the main job after the restructurings |
| [routing-core.md](decisions/routing-core.md) | One routing core for clients, gateways and nodes |
| [shard-routing.md](decisions/shard-routing.md) | Routing across shards, and isolating a dead one |
| [silent-region.md](decisions/silent-region.md) | Routing around silent regions, slow nodes and warming nodes |
| [gateway.md](decisions/gateway.md), [gateway-cost.md](decisions/gateway-cost.md), [gateway-scale.md](decisions/gateway-scale.md) | The gateway's floors and writes, its CPU time, and 3,000 clients on 60 machines |
| [sidecar.md](decisions/sidecar.md) | Monotonic reads without the log or a disk, and the sidecar's memory and latency |
| [near-cache.md](decisions/near-cache.md) | One cache of hot keys for nodes, gateways, sidecars and the Go client |
| [where-the-time-goes.md](decisions/where-the-time-goes.md) | The phases of a region's restart on separate machines, against the hardware's limit |
| [full-size.md](decisions/full-size.md) | 400 machines behind gateways, and 384 in shards |
| [gateway-width.md](decisions/gateway-width.md) | Why gateways collapsed in front of 133 nodes |
| [second-full-size-table.md](decisions/second-full-size-table.md) | Where the time goes after fewer packets and larger chunks, and what stands in the way |
| [gateway-packets.md](decisions/gateway-packets.md) | The packets of a gateway in front of 133 nodes, and which can go |
| [forwarding.md](decisions/forwarding.md) | Forwarded reads, when to hold a batch, hot copies, and the Go client's CPU time |
| [load-per-core.md](decisions/load-per-core.md) | The highest load that survives a cold restart, and raw system calls |
| [alternatives.md](decisions/alternatives.md) | The main job on cache-aside and on Valkey replicas |
| [stock-clients.md](decisions/stock-clients.md) | Testing client settings, client-side caches, and authentication on RESP |
| [http.md](decisions/http.md) | Serving reads without `http.Server`, and the batch format |
| [overload.md](decisions/overload.md) | Retry storms, small heaps, a lock convoy, CPU cost, and every region empty at 400 nodes |
| [overload-control.md](decisions/overload-control.md) | One overload design for the node, and the targets that it misses |
| [overload-recovery.md](decisions/overload-recovery.md) | Why recovery from an overload was late |
| [overload-mechanisms.md](decisions/overload-mechanisms.md) | What each of the node's overload mechanisms gains |
| [load-generator.md](decisions/load-generator.md) | Thousands of clients, and the overload scenarios |
| [reference-load.md](decisions/reference-load.md) | 6M reads/s on one machine: what fails first, and why a gateway did not shed |
| [final-measurements.md](decisions/final-measurements.md) | Every one-machine run behind the performance page, and three suspected regressions |
| [checker.md](decisions/checker.md), [scenarios.md](decisions/scenarios.md) | The load generator, the checker and scenario files |
| [simulation.md](decisions/simulation.md), [mutation.md](decisions/mutation.md) | Seeded simulation and mutation tests |
| [test-speed.md](decisions/test-speed.md) | The short test run, and CI's parallel stages |
| [simulated-cpu.md](decisions/simulated-cpu.md), [simulated-gateway.md](decisions/simulated-gateway.md) | CPU cost, gateways and routers in the simulation |
| [chaos.md](decisions/chaos.md), [separate-machines.md](decisions/separate-machines.md) | Faults on real processes and real machines |
| [scale.md](decisions/scale.md) | The message budget of 400 small machines, and what broke at each size |
| [stalling-hosts.md](decisions/stalling-hosts.md) | Hedges by observed delay, and verdicts on processes that keep stalling |
| [stalls.md](decisions/stalls.md) | Idle nodes that collected garbage without pause, a write stall, and late reads at the end of an outage |
| [observability.md](decisions/observability.md) | The status page, its plots, latency metrics and alerts |
| [status-headline.md](decisions/status-headline.md) | A status that says what clients get |
| [rolling-restart.md](decisions/rolling-restart.md) | Draining each role, and resuming shares across a restart of the origin |
| [held-writes.md](decisions/held-writes.md) | Holding writes during the origin's restart |
| [operator-commands.md](decisions/operator-commands.md) | Budget changes, explain, status and moving a log replica |
| [configuration.md](decisions/configuration.md) | One config file, and what `init` creates |
| [transport-security.md](decisions/transport-security.md) | Role certificates, credentials, rotation and the cost of TLS |
| [new-user-trial.md](decisions/new-user-trial.md) | A secured deployment from the docs alone, and the mistakes that it did not survive |
| [audit.md](decisions/audit.md) | Independent reviews of the promises |
| [router-review.md](decisions/router-review.md) | An independent search for wrong answers in the router, gateway and sidecar, and a trial of the weights |
| [postgres-audit.md](decisions/postgres-audit.md) | Outside checks of the PostgreSQL origin, and the faults that they found |
| [cost-of-the-fixes.md](decisions/cost-of-the-fixes.md) | Reads, writes and a region's restart, before and after the fixes of the defects below |
| [cost-of-the-order-fixes.md](decisions/cost-of-the-order-fixes.md) | What the fixes of reply order and write order cost |
| [dependable-ci.md](decisions/dependable-ci.md) | Every full run of CI, and the cause of each failure |
| [config-edits.md](decisions/config-edits.md) | When an edit of the mappings applies with origin replicas |

## Defects

### Cache nodes

| File | Subject |
| --- | --- |
| [cut-off-owner-blocks-region.md](defects/cache/cut-off-owner-blocks-region.md) | An owner without the log or admission blocked its keys |
| [discarded-rows-return-after-restart.md](defects/cache/discarded-rows-return-after-restart.md) | Truncated rows returned after a restart |
| [expired-holder-restarted-the-wait.md](defects/cache/expired-holder-restarted-the-wait.md) | A node that had moved twice stopped answering again |
| [fill-survives-discard.md](defects/cache/fill-survives-discard.md) | A fill in flight survived a discard |
| [filter-answers-unmapped-family.md](defects/cache/filter-answers-unmapped-family.md) | An existence filter answered for a family that it was not built from |
| [filters-off-after-a-gap.md](defects/cache/filters-off-after-a-gap.md) | Existence filters stayed off after a gap |
| [first-map-outlasts-the-name-lease.md](defects/cache/first-map-outlasts-the-name-lease.md) | A new log's first map could outlast the name lease |
| [heap-above-its-share.md](defects/cache/heap-above-its-share.md) | A heap above its share took a node past `cache.memory` |
| [hot-copy-refresh-with-recycled-key.md](defects/cache/hot-copy-refresh-with-recycled-key.md) | A hot copy was refreshed under a recycled key |
| [lagging-family-miss-times-out.md](defects/cache/lagging-family-miss-times-out.md) | A miss of a lagging family timed out if another region had the key |
| [large-values-stopped-the-warm-up.md](defects/cache/large-values-stopped-the-warm-up.md) | Values of 1 MB on a slow link stopped a warm-up |
| [late-relayed-writes.md](defects/cache/late-relayed-writes.md) | A relayed write landed after its timeout |
| [late-writes.md](defects/cache/late-writes.md) | An unknown write overtook a later one |
| [many-partitions-stalled-the-transfer.md](defects/cache/many-partitions-stalled-the-transfer.md) | A node with thousands of partitions barely warmed |
| [moved-node-waited-at-each-restart.md](defects/cache/moved-node-waited-at-each-restart.md) | A node whose name had moved waited again at each restart |
| [node-confirmed-its-own-name.md](defects/cache/node-confirmed-its-own-name.md) | A node at a dead node's address confirmed its own name |
| [pause-counted-by-the-wall-clock.md](defects/cache/pause-counted-by-the-wall-clock.md) | Evidence outlived a pause that only the wall clock counted |
| [receive-buffers-of-many-peers.md](defects/cache/receive-buffers-of-many-peers.md) | The buffers of many peers took a node past `cache.memory` |
| [refused-read-kept-a-fill.md](defects/cache/refused-read-kept-a-fill.md) | A refused read kept a fill |
| [region-refused-catalog-at-new-addresses.md](defects/cache/region-refused-catalog-at-new-addresses.md) | A region at new addresses refused the catalog |
| [relay-forgot-its-connection.md](defects/cache/relay-forgot-its-connection.md) | A relay forgot its connection within a pipeline |
| [relayed-write-order.md](defects/cache/relayed-write-order.md) | A cancelled relayed write overwrote the next, and ordered relaying was slow |
| [repeated-changes-evict-at-restart.md](defects/cache/repeated-changes-evict-at-restart.md) | Repeated writes of one key caused evictions at a restart |
| [replaying-owner-blocked-other-regions.md](defects/cache/replaying-owner-blocked-other-regions.md) | A replaying node made healthy regions refuse keys |
| [restarted-region-read-the-origin.md](defects/cache/restarted-region-read-the-origin.md) | A restarted region reads the origin beside a paused one |
| [returning-node-caused-refusals.md](defects/cache/returning-node-caused-refusals.md) | A node's return caused refusals that its absence did not |
| [rpc-buffer-pool.md](defects/cache/rpc-buffer-pool.md) | The RPC buffer pool grew without bound |
| [slow-fill-and-one-write.md](defects/cache/slow-fill-and-one-write.md) | One write during a slow origin read refuses the miss |
| [small-writes-cost-origin-reads.md](defects/cache/small-writes-cost-origin-reads.md) | Small writes through several nodes cost origin reads |
| [starved-owner-fails-reads.md](defects/cache/starved-owner-fails-reads.md) | A restarting node that was short of CPU failed other nodes' reads |
| [strict-reads-keep-old-fill.md](defects/cache/strict-reads-keep-old-fill.md) | Overlapping STRICT reads kept reading the origin |
| [truncate-during-rolling-upgrade.md](defects/cache/truncate-during-rolling-upgrade.md) | Rows that were truncated during a rolling upgrade returned |
| [versions-fell-under-a-moved-host.md](defects/cache/versions-fell-under-a-moved-host.md) | Versions fell under a DNS name that had moved |
| [versions-fell-under-a-moved-name.md](defects/cache/versions-fell-under-a-moved-name.md) | Versions fell under a name that had moved |
| [workers-evicted-by-different-rules.md](defects/cache/workers-evicted-by-different-rules.md) | Workers evicted read entries while others kept unread ones |
| [write-hold-outlasts-restart.md](defects/cache/write-hold-outlasts-restart.md) | The hold outlasted the origin's restart |
| [written-key-starves-with-slow-origin.md](defects/cache/written-key-starves-with-slow-origin.md) | A constantly written key starved with a slow origin |

### Transfers, scans and exports

| File | Subject |
| --- | --- |
| [busy-donor-kept-sending.md](defects/warming/busy-donor-kept-sending.md) | A busy donor kept sending chunks, and its own reads were late |
| [dead-owner-blocks-transfers.md](defects/warming/dead-owner-blocks-transfers.md) | Refilled nodes never donated while a third owner was down |
| [export-ignored-by-replacement-nodes.md](defects/warming/export-ignored-by-replacement-nodes.md) | Replacement nodes ignored their installed export |
| [export-omits-undecoded-rows.md](defects/warming/export-omits-undecoded-rows.md) | An export omitted rows with unchanged TOAST values |
| [export-with-first-release-admission.md](defects/warming/export-with-first-release-admission.md) | An export blamed the connection for admission servers that were too old |
| [family-discard-restarts-transfers.md](defects/warming/family-discard-restarts-transfers.md) | A discard of any family restarted every transfer |
| [locked-table-stops-scan.md](defects/warming/locked-table-stops-scan.md) | One locked table stopped the scan of all |
| [low-transfer-rate.md](defects/warming/low-transfer-rate.md) | A very low transfer rate copied one entry per round trip |
| [partial-export-replaces-snapshot.md](defects/warming/partial-export-replaces-snapshot.md) | A partial export replaced a full snapshot |
| [periodic-discard-restarts-scan.md](defects/warming/periodic-discard-restarts-scan.md) | A periodic TRUNCATE restarted every scan of all families |
| [standby-export-after-restore.md](defects/warming/standby-export-after-restore.md) | A standby export had rows of a lost history |
| [transfer-extended-a-hold.md](defects/warming/transfer-extended-a-hold.md) | A transfer extended the hold of a single invalidation |
| [truncate-fails-export.md](defects/warming/truncate-fails-export.md) | A periodic TRUNCATE failed every export |
| [warm-reports-unloaded-rows.md](defects/warming/warm-reports-unloaded-rows.md) | Warming reported success for rows that it had not loaded |
| [warm-starts-during-origin-restart.md](defects/warming/warm-starts-during-origin-restart.md) | `warm` failed if it started while the origin restarted |
| [warm-without-nodes.md](defects/warming/warm-without-nodes.md) | `warm` succeeded without any cache node |
| [write-burst-blocks-transfer.md](defects/warming/write-burst-blocks-transfer.md) | A burst of writes to one partition blocked its transfer |

### Log

| File | Subject |
| --- | --- |
| [empty-replaced-log-host.md](defects/log/empty-replaced-log-host.md) | An empty replaced log host let an old disk prove a stale head |
| [forgotten-vote-elects-two-leaders.md](defects/log/forgotten-vote-elects-two-leaders.md) | One rolled-back log disk gave two leaders |
| [exchange-of-votes-stops-the-log.md](defects/log/exchange-of-votes-stops-the-log.md) | The log stopped while the spare took or returned a vote |
| [two-crashes-beside-a-spare.md](defects/log/two-crashes-beside-a-spare.md) | After two crashes beside a spare, the log needs both replicas back |
| [stalled-spare-is-promoted.md](defects/log/stalled-spare-is-promoted.md) | A spare with a stalled disk stopped every write |
| [stop-record-blocks-other-ports.md](defects/log/stop-record-blocks-other-ports.md) | After a clean stop, `up` on other ports never started |
| [wiped-witness-waits.md](defects/log/wiped-witness-waits.md) | A witness that restarted in a new directory kept the log waiting |
| [full-log-disk.md](defects/log/full-log-disk.md) | Log replicas with full disks never started again |
| [handover-with-slow-log-disks.md](defects/log/handover-with-slow-log-disks.md) | With two slow disks, the leader gave up a working leadership |
| [joins-forgotten-by-a-new-leader.md](defects/log/joins-forgotten-by-a-new-leader.md) | A region stayed unbalanced after a change of leader |
| [lagging-log-replica-reports-ready.md](defects/log/lagging-log-replica-reports-ready.md) | A log replica that was far behind reported ready |
| [log-and-security-leads.md](defects/log/log-and-security-leads.md) | Leads on the log, the clock and security |
| [log-of-two-replicas.md](defects/log/log-of-two-replicas.md) | A log of two replicas needed `create-log` after one lost disk |
| [log-on-an-unfinished-copy.md](defects/log/log-on-an-unfinished-copy.md) | Log replicas served a truncated copy, or deleted an incomplete one |
| [log-replay-livelock.md](defects/log/log-replay-livelock.md) | A node on a slow link never caught up with the log |
| [log-restart-with-one-replica-down.md](defects/log/log-restart-with-one-replica-down.md) | With one log replica down, restarting another stopped the log |
| [power-loss-after-a-promotion.md](defects/log/power-loss-after-a-promotion.md) | A log replica reported ready before its promotion was durable |
| [replace-log-announcement-lost.md](defects/log/replace-log-announcement-lost.md) | The log stopped if its leader restarted during `replace-log` |
| [replace-log-without-leader.md](defects/log/replace-log-without-leader.md) | `replace-log` waited for a leader that only it could bring back |
| [restart-forgot-silent-standbys.md](defects/log/restart-forgot-silent-standbys.md) | A restarted log replica trimmed records that only one origin replica had |
| [witness-ignored-its-wall-clock.md](defects/log/witness-ignored-its-wall-clock.md) | A witness confirmed a stop after a pause that only its wall clock counted |

### Origin

| File | Subject |
| --- | --- |
| [final-check-simulated-origin.md](defects/final-check-simulated-origin.md) | An independent check of each promise on the simulated origin |
| [final-check-seeds-and-formats.md](defects/final-check-seeds-and-formats.md) | An independent check of stored data, upgrades, earlier defects and new seeds |
| [clean-restart-replayed-the-wal.md](defects/origin/clean-restart-replayed-the-wal.md) | A clean restart of the origin refused requests after many writes |
| [clock-order-undid-a-reload.md](defects/origin/clock-order-undid-a-reload.md) | The order of edits by wall clock undid a reload |
| [create-log-accepted-an-outdated-store.md](defects/origin/create-log-accepted-an-outdated-store.md) | `create-log` accepted an outdated store, and reused its versions |
| [create-log-chose-an-older-store.md](defects/origin/create-log-chose-an-older-store.md) | `create-log` continued from an older store, and emptied the later ones |
| [deposed-leader-confirmed-a-delayed-grant.md](defects/origin/deposed-leader-confirmed-a-delayed-grant.md) | A deposed leader's replies confirmed an epoch whose grant was delayed |
| [disk-stall-was-invisible.md](defects/origin/disk-stall-was-invisible.md) | A hung sync was invisible until it ended |
| [full-origin-disk-blocks-commits.md](defects/origin/full-origin-disk-blocks-commits.md) | A full disk hung the origin |
| [incomplete-origin-directory.md](defects/origin/incomplete-origin-directory.md) | A refused start deleted the rows |
| [repeated-create-log-emptied-a-later-store.md](defects/origin/repeated-create-log-emptied-a-later-store.md) | A repeated `create-log` emptied a store that was further ahead |
| [interrupted-creation-was-refused.md](defects/origin/interrupted-creation-was-refused.md) | An interrupted `create-log` on an empty directory failed when it was repeated |
| [moved-replica-took-over.md](defects/origin/moved-replica-took-over.md) | The former process of a moved replica took over, and no client reached it |
| [old-origin-disk-from-a-recovery.md](defects/origin/old-origin-disk-from-a-recovery.md) | An origin's disk copy from a recovery kept a replaced price |
| [restored-plan-repeated-a-log.md](defects/origin/restored-plan-repeated-a-log.md) | A backup with a plan created the same log twice |
| [silenced-clients-were-counted.md](defects/origin/silenced-clients-were-counted.md) | An origin that was cut off from its clients stayed active |
| [spill-failure-was-cleared.md](defects/origin/spill-failure-was-cleared.md) | A transient disk error dropped changes of a large transaction |
| [lagging-report-lowered-the-epoch.md](defects/origin/lagging-report-lowered-the-epoch.md) | A lagging log replica could lower a run's epoch |
| [start-on-an-unfinished-copy.md](defects/origin/start-on-an-unfinished-copy.md) | A refused start changed an unfinished copy |
| [rolling-restart-dropped-an-edit.md](defects/origin/rolling-restart-dropped-an-edit.md) | A rolling restart dropped an edit of the mappings |
| [create-log-undid-a-reload.md](defects/origin/create-log-undid-a-reload.md) | create-log brought back the mappings from before a reload |
| [create-log-trusted-silent-nodes.md](defects/origin/create-log-trusted-silent-nodes.md) | create-log accepted an outdated store while the nodes were down |
| [restore-backup-accepted-a-standby.md](defects/origin/restore-backup-accepted-a-standby.md) | The advice to add `--restore-backup` lost a write that only the active replica had |
| [create-log-ignored-restarted-nodes.md](defects/origin/create-log-ignored-restarted-nodes.md) | create-log accepted an outdated store once the nodes had restarted |
| [takeover-undid-a-reload.md](defects/origin/takeover-undid-a-reload.md) | A takeover brought back the mappings from before a reload |
| [versions-after-a-fast-clock.md](defects/origin/versions-after-a-fast-clock.md) | Versions fell after two runs of create-log within the clocks' skew |
| [versions-after-hidden-records.md](defects/origin/versions-after-hidden-records.md) | Versions fell, or passed 2^53, after create-log |

### PostgreSQL

| File | Subject |
| --- | --- |
| [closed-idle-connection.md](defects/postgres/closed-idle-connection.md) | After an idle connection was closed, a password change refused every read |
| [delete-raced-an-insert.md](defects/postgres/delete-raced-an-insert.md) | DEL returned 0 for a row that it deleted |
| [former-system-after-create-log.md](defects/postgres/former-system-after-create-log.md) | The origin returned to the cluster from before a major upgrade |
| [identity-column-in-a-written-value.md](defects/postgres/identity-column-in-a-written-value.md) | A value with an identity column could not be written back |
| [list-on-a-temporal-key.md](defects/postgres/list-on-a-temporal-key.md) | A list on a table with a temporal key exceeded the budget |
| [postgres-accepted-history.md](defects/postgres/postgres-accepted-history.md) | A former primary without a slot was followed |
| [postgres-added-default-null.md](defects/postgres/postgres-added-default-null.md) | The NULL of a column with an added default |
| [postgres-altered-input.md](defects/postgres/postgres-altered-input.md) | A SET stored another value than it was given |
| [postgres-altered-type-text.md](defects/postgres/postgres-altered-type-text.md) | An altered type kept its old text |
| [postgres-bulk-changes-delay-markers.md](defects/postgres/postgres-bulk-changes-delay-markers.md) | Bulk changes refuse other families (open) |
| [postgres-cancelled-standby-wait.md](defects/postgres/postgres-cancelled-standby-wait.md) | The origin cancelled its write's wait for a standby |
| [postgres-catch-up-memory.md](defects/postgres/postgres-catch-up-memory.md) | An origin that caught up had no memory bound |
| [postgres-changing-toast-row.md](defects/postgres/postgres-changing-toast-row.md) | An often updated row with a TOAST column was unreadable |
| [postgres-conditional-write-grant.md](defects/postgres/postgres-conditional-write-grant.md) | Column grants failed every conditional write |
| [postgres-constraint-on-the-keys-index.md](defects/postgres/postgres-constraint-on-the-keys-index.md) | A constraint on the key's index failed every export |
| [postgres-error-after-commit.md](defects/postgres/postgres-error-after-commit.md) | An error after a successful COMMIT refused or repeated its writes |
| [postgres-batch-on-an-empty-table.md](defects/postgres/postgres-batch-on-an-empty-table.md) | A batch into an empty table crashed the origin |
| [postgres-batch-version-order.md](defects/postgres/postgres-batch-version-order.md) | A batch published its writes out of order |
| [postgres-batches-fill-lock-table.md](defects/postgres/postgres-batches-fill-lock-table.md) | Batches over many partitioned tables filled PostgreSQL's lock table |
| [postgres-filled-partition-passed-for-empty.md](defects/postgres/postgres-filled-partition-passed-for-empty.md) | An attached partition with rows passed for an empty one |
| [postgres-filter-in-a-first-partition.md](defects/postgres/postgres-filter-in-a-first-partition.md) | A row that left the filter in a table's first partition stayed cached |
| [postgres-condition-after-a-type-change.md](defects/postgres/postgres-condition-after-a-type-change.md) | A valid conditional write was an error after a change of type |
| [postgres-default-in-a-batch.md](defects/postgres/postgres-default-in-a-batch.md) | A function in a batch published values that were rolled back, or missed an earlier write |
| [final-check-postgres.md](defects/final-check-postgres.md) | An independent check of each promise on PostgreSQL |
| [postgres-commit-lock.md](defects/postgres/postgres-commit-lock.md) | Terminating an earlier writer skipped its wait for a standby |
| [postgres-config-panics.md](defects/postgres/postgres-config-panics.md) | Config files ended the origin |
| [postgres-drop-slot-report.md](defects/postgres/postgres-drop-slot-report.md) | Dropping a slot reported success while it remained |
| [postgres-earlier-writer.md](defects/postgres/postgres-earlier-writer.md) | A write of an earlier session could land late |
| [postgres-former-primary.md](defects/postgres/postgres-former-primary.md) | The origin followed a former primary |
| [postgres-full-identity-and-a-new-generated-column.md](defects/postgres/postgres-full-identity-and-a-new-generated-column.md) | A stored column that was added under `FULL` failed every update |
| [postgres-gap-recovery-scope.md](defects/postgres/postgres-gap-recovery-scope.md) | Recovery from a gap waited for unrelated tables |
| [postgres-host-hid-an-unlisted-standby.md](defects/postgres/postgres-host-hid-an-unlisted-standby.md) | A host of `url` hid an unlisted standby of its name |
| [postgres-huge-compressed-value.md](defects/postgres/postgres-huge-compressed-value.md) | A huge compressed value times out its query |
| [postgres-identity-index-conflicts.md](defects/postgres/postgres-identity-index-conflicts.md) | The set-up's unique index failed the application's upserts |
| [postgres-identity-override.md](defects/postgres/postgres-identity-override.md) | SET overrode GENERATED ALWAYS |
| [postgres-incomplete-write-request.md](defects/postgres/postgres-incomplete-write-request.md) | A write that was cut off kept its rows locked |
| [postgres-inlined-functions.md](defects/postgres/postgres-inlined-functions.md) | A SQL function in a constraint or an index failed every miss |
| [postgres-invisible-commits-deadlock.md](defects/postgres/postgres-invisible-commits-deadlock.md) | Commits that waited for a standby deadlocked the origin |
| [postgres-json-default.md](defects/postgres/postgres-json-default.md) | A column default stopped every family |
| [postgres-lock-table.md](defects/postgres/postgres-lock-table.md) | A few misses filled PostgreSQL's lock table |
| [postgres-lock-waits-add-up.md](defects/postgres/postgres-lock-waits-add-up.md) | Lock waits added up and failed other tables' writes |
| [postgres-locked-catalog-row.md](defects/postgres/postgres-locked-catalog-row.md) | A former lock of a catalog row refused a family |
| [postgres-nested-predicate.md](defects/postgres/postgres-nested-predicate.md) | A nested predicate of a partial index refuses every miss |
| [postgres-one-table-stops-the-stream.md](defects/postgres/postgres-one-table-stops-the-stream.md) | One table's row stops the stream of every family |
| [postgres-oversized-list.md](defects/postgres/postgres-oversized-list.md) | One reader of an oversized list got other keys' misses refused |
| [postgres-locked-partition.md](defects/postgres/postgres-locked-partition.md) | A lock on one partition failed other tables' writes |
| [postgres-login-trigger.md](defects/postgres/postgres-login-trigger.md) | A login trigger changed the text of values |
| [postgres-login-with-another-role.md](defects/postgres/postgres-login-with-another-role.md) | A login with another role could not see its own backends |
| [postgres-incomplete-failover.md](defects/postgres/postgres-incomplete-failover.md) | The origin left the current primary for the one that it had replaced |
| [postgres-migrations-rejected-updates.md](defects/postgres/postgres-migrations-rejected-updates.md) | Ordinary migrations made the application's updates fail |
| [postgres-overtaken-description.md](defects/postgres/postgres-overtaken-description.md) | A renamed row stayed fresh while another commit waited for a standby |
| [postgres-padded-key.md](defects/postgres/postgres-padded-key.md) | A large row with a padded key caused a gap |
| [postgres-partial-index-estimates.md](defects/postgres/postgres-partial-index-estimates.md) | The planner read rows to cost a partial index |
| [postgres-partition-with-defaults.md](defects/postgres/postgres-partition-with-defaults.md) | A new partition was a gap if every column had a default |
| [postgres-read-only-login.md](defects/postgres/postgres-read-only-login.md) | A read-only server was taken for a rejected login |
| [postgres-reconnect-beside-an-import.md](defects/postgres/postgres-reconnect-beside-an-import.md) | A reconnect beside an open import refuses every key |
| [postgres-redundant-predicate.md](defects/postgres/postgres-redundant-predicate.md) | A predicate on a NOT NULL column lost its index |
| [postgres-restored-large-objects.md](defects/postgres/postgres-restored-large-objects.md) | `pg_dump` failed after a restore without privileges |
| [postgres-shards-fill-lock-table.md](defects/postgres/postgres-shards-fill-lock-table.md) | Shards together exceeded the lock table |
| [postgres-unnoticed-promotions.md](defects/postgres/postgres-unnoticed-promotions.md) | A promotion went unnoticed because the origin inferred which servers were promotable |
| [postgres-withdrawal-in-another-database.md](defects/postgres/postgres-withdrawal-in-another-database.md) | A withdrawal reached another database's standby |
| [postgres-early-join.md](defects/postgres/postgres-early-join.md) | A standby was shown as promotable before it had the acknowledged writes |
| [postgres-partial-commit-record.md](defects/postgres/postgres-partial-commit-record.md) | A commit was served once a standby had the first byte of its record |
| [postgres-dead-former-primary.md](defects/postgres/postgres-dead-former-primary.md) | A dead former primary hid an unlisted standby of any name |
| [postgres-upgrade-drops-a-standby.md](defects/postgres/postgres-upgrade-drops-a-standby.md) | The upgrade dropped a discovered standby that shared its name with a cascading host |
| [postgres-value-of-a-former-primary.md](defects/postgres/postgres-value-of-a-former-primary.md) | A value that only a former primary had was served as fresh |
| [postgres-failover-during-slot-creation.md](defects/postgres/postgres-failover-during-slot-creation.md) | The origin missed a failover while it created its slot |
| [postgres-list-index-with-quoted-identifiers.md](defects/postgres/postgres-list-index-with-quoted-identifiers.md) | A list with a text parent found no index under `quote_all_identifiers` |
| [postgres-promotion-to-an-earlier-timeline.md](defects/postgres/postgres-promotion-to-an-earlier-timeline.md) | A standby that was promoted to an earlier timeline counted as a former primary |
| [postgres-report-during-a-promotion.md](defects/postgres/postgres-report-during-a-promotion.md) | A standby's report during its promotion showed a former primary |
| [postgres-setup-deadlock.md](defects/postgres/postgres-setup-deadlock.md) | The set-up deadlocked with the application |
| [postgres-slot-record-privileges.md](defects/postgres/postgres-slot-record-privileges.md) | The slot's record failed dumps, locked out its owner, and hid from other roles |
| [postgres-standby-left-the-set.md](defects/postgres/postgres-standby-left-the-set.md) | A promoted standby left the origin's set without a withdrawal |
| [postgres-stream-as-synchronous-standby.md](defects/postgres/postgres-stream-as-synchronous-standby.md) | The origin's stream released commits that no standby had |
| [postgres-lookup-scans.md](defects/postgres/postgres-lookup-scans.md) | Misses and scan pages read whole tables |
| [postgres-read-limits.md](defects/postgres/postgres-read-limits.md) | Gaps in the bounds of reads: partitions' indexes, wraparound, wide tables, starved scans |
| [postgres-maintenance-limits.md](defects/postgres/postgres-maintenance-limits.md) | Limits that PostgreSQL's maintenance meets |
| [postgres-misplaced-rows.md](defects/postgres/postgres-misplaced-rows.md) | Rows in another shard's database were silently absent |
| [postgres-misses-starve-backlog.md](defects/postgres/postgres-misses-starve-backlog.md) | Misses of a lagging family starved the applier |
| [postgres-missing-password-file.md](defects/postgres/postgres-missing-password-file.md) | A missing password file stopped cached reads |
| [postgres-moved-endpoint.md](defects/postgres/postgres-moved-endpoint.md) | Writes were acknowledged after the URL had moved |
| [postgres-nested-array.md](defects/postgres/postgres-nested-array.md) | A deeply nested array exhausted the origin |
| [postgres-nested-times.md](defects/postgres/postgres-nested-times.md) | Times inside containers were stored hours off |
| [postgres-new-enum-label.md](defects/postgres/postgres-new-enum-label.md) | A new enum label discarded its families |
| [postgres-new-partition-identity.md](defects/postgres/postgres-new-partition-identity.md) | An empty new partition discarded and blocked its family |
| [postgres-old-write-connection.md](defects/postgres/postgres-old-write-connection.md) | The write connection kept old plans and settings |
| [postgres-other-partitions.md](defects/postgres/postgres-other-partitions.md) | A lock on one partition refused the others |
| [postgres-queued-write.md](defects/postgres/postgres-queued-write.md) | A write started in PostgreSQL long after its timeout |
| [postgres-rejected-logins.md](defects/postgres/postgres-rejected-logins.md) | Rejected logins stopped a healthy session |
| [postgres-reload-search-path.md](defects/postgres/postgres-reload-search-path.md) | Reload checked one table and served another |
| [postgres-repeated-delete.md](defects/postgres/postgres-repeated-delete.md) | A delete of an absent key was always unknown |
| [postgres-replaced-row.md](defects/postgres/postgres-replaced-row.md) | A SET denied a row that was being replaced |
| [postgres-setup-with-another-role.md](defects/postgres/postgres-setup-with-another-role.md) | The set-up granted to the login instead of its role |
| [postgres-silent-host.md](defects/postgres/postgres-silent-host.md) | A silent host delayed every request |
| [postgres-skipped-update-inserted.md](defects/postgres/postgres-skipped-update-inserted.md) | A skipped UPDATE ran an INSERT |
| [postgres-skipped-write-acknowledged.md](defects/postgres/postgres-skipped-write-acknowledged.md) | A write that a trigger undid was acknowledged |
| [postgres-slow-host.md](defects/postgres/postgres-slow-host.md) | A slow host, or a name's new address, hid a promotion |
| [postgres-smart-shutdown.md](defects/postgres/postgres-smart-shutdown.md) | A listed standby's smart shutdown did not end |
| [postgres-statement-triggers.md](defects/postgres/postgres-statement-triggers.md) | SET ran the statement triggers of both INSERT and UPDATE |
| [postgres-store-growth.md](defects/postgres/postgres-store-growth.md) | The PostgreSQL origin's disk grew with every deleted key |
| [postgres-transaction-timeout.md](defects/postgres/postgres-transaction-timeout.md) | A database's transaction_timeout ended every stream |
| [postgres-unchecked-merge.md](defects/postgres/postgres-unchecked-merge.md) | A row that `MERGE` had deleted stayed fresh |
| [postgres-write-after-migration.md](defects/postgres/postgres-write-after-migration.md) | A DEL after a migration deleted other data |
| [postgres-write-back.md](defects/postgres/postgres-write-back.md) | Writing a value back changed json and xml text |
| [postgres-write-deadlock.md](defects/postgres/postgres-write-deadlock.md) | Writes aborted a migration with a deadlock |
| [postgres-write-overload.md](defects/postgres/postgres-write-overload.md) | Under overload, writes started as they expired |
| [postgres-writer-settings.md](defects/postgres/postgres-writer-settings.md) | Triggers ran with the origin's output settings |
| [rejected-login-hid-promotion.md](defects/postgres/rejected-login-hid-promotion.md) | A rejected login hid a standby's promotion |
| [repeated-queries-share-one-permit.md](defects/postgres/repeated-queries-share-one-permit.md) | One permit paid for three queries |
| [restored-primary-refused-after-create-log.md](defects/postgres/restored-primary-refused-after-create-log.md) | After `create-log`, a restored primary was refused as a former one |
| [time-keys-outside-four-digits.md](defects/postgres/time-keys-outside-four-digits.md) | A date key after 9999, or BC, was an error unless it was cached |
| [upgrade-kept-wrong-values.md](defects/postgres/upgrade-kept-wrong-values.md) | An upgrade kept an earlier release's wrong values |
| [value-column-dropped-an-offset.md](defects/postgres/value-column-dropped-an-offset.md) | A value column dropped a timestamp's offset |

### Admission and the budget

| File | Subject |
| --- | --- |
| [admission-exit-waits-for-slow-reads.md](defects/admission/admission-exit-waits-for-slow-reads.md) | Admission took 10 s to exit |
| [budget-in-force-too-early.md](defects/admission/budget-in-force-too-early.md) | A lower budget was shown as in force while another origin read at the higher one |
| [failover-raised-the-budget.md](defects/admission/failover-raised-the-budget.md) | A failover raised the budget to a standby's former setting |
| [lowering-confirmed-before-the-database.md](defects/admission/lowering-confirmed-before-the-database.md) | A lowering was confirmed before PostgreSQL had it |
| [renewed-setting-hid-a-lowering.md](defects/admission/renewed-setting-hid-a-lowering.md) | A replica's renewed budget replaced a lowering that its shard had missed |
| [replica-restart-undid-a-lowering.md](defects/admission/replica-restart-undid-a-lowering.md) | A replica's restart with an unchanged file ended a lowering |
| [ended-override-limited-a-shard.md](defects/admission/ended-override-limited-a-shard.md) | An ended override kept a shard low through every restart |
| [successor-showed-the-former-budget.md](defects/admission/successor-showed-the-former-budget.md) | A successor showed the former budget as in force |
| [late-raise-undid-a-lowering.md](defects/admission/late-raise-undid-a-lowering.md) | A raise that had timed out replaced a later lowering |
| [stalled-disk-delayed-a-lowering.md](defects/admission/stalled-disk-delayed-a-lowering.md) | An origin with a stalled disk kept reading at the higher budget |
| [replaced-budget-returned.md](defects/admission/replaced-budget-returned.md) | A replaced budget returned, and stayed |
| [copy-resumed-moved-shares.md](defects/admission/copy-resumed-moved-shares.md) | In epoch 0, a copy could resume shares that had moved |
| [budget-lost-with-the-origin-directory.md](defects/admission/budget-lost-with-the-origin-directory.md) | A lowered budget was lost with the disk |
| [reads-outlived-a-handover.md](defects/admission/reads-outlived-a-handover.md) | A paused replica's reads and its successor's exceeded the budget |
| [crawler-priority-after-gap.md](defects/admission/crawler-priority-after-gap.md) | Crawlers had normal priority after a gap |
| [miss-limit-ignores-family-weight.md](defects/admission/miss-limit-ignores-family-weight.md) | The miss limit ignored family weights |
| [origin-read-memory.md](defects/admission/origin-read-memory.md) | Unanswered reads had no bound in bytes |
| [refused-keys-block-family-misses.md](defects/admission/refused-keys-block-family-misses.md) | Refused keys blocked the other misses of their family |
| [retry-after-with-unused-budget.md](defects/admission/retry-after-with-unused-budget.md) | A long retry-after blamed an unused budget |
| [scans-exceed-the-budget.md](defects/admission/scans-exceed-the-budget.md) | Scans and exports exceeded the budget |
| [shard-returns-with-old-budget.md](defects/admission/shard-returns-with-old-budget.md) | A shard returned with its old budget |
| [slow-read-reported-as-exhausted-budget.md](defects/admission/slow-read-reported-as-exhausted-budget.md) | A slow origin read was reported as an exhausted budget |

### Router, gateway and Go client

| File | Subject |
| --- | --- |
| [burst-taken-for-overload.md](defects/routing/burst-taken-for-overload.md) | A starved Go client took one burst for an overload |
| [client-stayed-in-a-cut-off-region.md](defects/routing/client-stayed-in-a-cut-off-region.md) | Go clients stayed on a cut-off region's gateway |
| [client-stayed-in-two-cut-off-regions.md](defects/routing/client-stayed-in-two-cut-off-regions.md) | Go clients stayed in two regions that were cut off together |
| [client-stayed-on-a-gateway-without-a-shard.md](defects/routing/client-stayed-on-a-gateway-without-a-shard.md) | Clients stayed on a gateway that could not serve one shard |
| [clients-dialed-every-node-at-once.md](defects/routing/clients-dialed-every-node-at-once.md) | Clients without a gateway dialed every node at once |
| [dead-owners-stale-keys-refused.md](defects/routing/dead-owners-stale-keys-refused.md) | A dead owner's marked-stale keys were refused |
| [first-call-with-shards.md](defects/routing/first-call-with-shards.md) | A new client refused other shards' keys |
| [gateway-address-without-map.md](defects/routing/gateway-address-without-map.md) | A gateway address never led to the nodes |
| [gateway-early-write-timeout.md](defects/routing/gateway-early-write-timeout.md) | A gateway ended writes early |
| [gateway-incomplete-replies.md](defects/routing/gateway-incomplete-replies.md) | Incomplete replies took a gateway past its memory limit |
| [gateway-threads-exceed-memory.md](defects/routing/gateway-threads-exceed-memory.md) | A small gateway exceeded its memory on a machine with many cores |
| [large-values-outran-the-collector.md](defects/routing/large-values-outran-the-collector.md) | Dropped large values took a sidecar past its memory limit |
| [late-hedge-answers-another-key.md](defects/routing/late-hedge-answers-another-key.md) | A late hedge answered the read of another key |
| [longest-timeout-overflows.md](defects/routing/longest-timeout-overflows.md) | The longest timeout expired after 160 ms |
| [marked-stale-lost-at-deadline.md](defects/routing/marked-stale-lost-at-deadline.md) | Marked-stale replies arrived after the router's deadline |
| [new-with-silent-address.md](defects/routing/new-with-silent-address.md) | One silent address failed client.New |
| [old-log-map-hides-nodes.md](defects/routing/old-log-map-hides-nodes.md) | A map of the old log hid every new node |
| [read-backlog-refuses-writes.md](defects/routing/read-backlog-refuses-writes.md) | A backlog of reads made the Go client refuse writes |
| [received-at-preceded-the-arrival.md](defects/routing/received-at-preceded-the-arrival.md) | The Go client dated replies before their arrival |
| [recovered-panic-locked-a-dispatcher.md](defects/routing/recovered-panic-locked-a-dispatcher.md) | A recovered panic left a dispatcher locked |
| [region-without-nodes.md](defects/routing/region-without-nodes.md) | A Go client could not start in a region without nodes |
| [router-reused-address.md](defects/routing/router-reused-address.md) | The router took any process at a node's address for it |
| [shared-read-outlasts-unready-shard.md](defects/routing/shared-read-outlasts-unready-shard.md) | A shared read outlasted the bound of a restarting shard |
| [substitute-waited-for-a-stalled-owner.md](defects/routing/substitute-waited-for-a-stalled-owner.md) | A read went to a node that waited for the same stalled owner |
| [unready-gateway-keeps-client.md](defects/routing/unready-gateway-keeps-client.md) | A client stayed on an unready gateway |

### Protocols and stock clients

| File | Subject |
| --- | --- |
| [aborted-exec-reply.md](defects/protocols/aborted-exec-reply.md) | A rejected command in MULTI shifted phpredis's replies |
| [batch-status-schema.md](defects/protocols/batch-status-schema.md) | A batch status was outside the schema |
| [default-settings-resend.md](defects/protocols/default-settings-resend.md) | Libraries resend writes by default |
| [earlier-reply-marks-stale-as-fresh.md](defects/protocols/earlier-reply-marks-stale-as-fresh.md) | An earlier reply made a marked-stale one fresh |
| [http-redirect-changes-key.md](defects/protocols/http-redirect-changes-key.md) | An HTTP redirect changed the key |
| [http10-chunk-framing.md](defects/protocols/http10-chunk-framing.md) | HTTP/1.0 stored chunk framing |
| [ioredis-pipelines-split-over-gateways.md](defects/protocols/ioredis-pipelines-split-over-gateways.md) | Some ioredis pipelines failed with several gateways |
| [ipv6-redirect.md](defects/protocols/ipv6-redirect.md) | MOVED put an IPv6 host in brackets |
| [mget-error-as-value.md](defects/protocols/mget-error-as-value.md) | rueidis returned the text of a refusal as a value |
| [native-input-overwritten.md](defects/protocols/native-input-overwritten.md) | A native read returned another key's value |
| [native-reply-order.md](defects/protocols/native-reply-order.md) | A gateway returned a lower version after a higher one on a Go client's connection |
| [concurrent-repeats-held-no-acknowledgement.md](defects/protocols/concurrent-repeats-held-no-acknowledgement.md) | A second repeated read held no acknowledgement |
| [phpredis-error-is-false.md](defects/protocols/phpredis-error-is-false.md) | phpredis returns false for a refusal, as for an absent key |
| [pipelined-write-overtaken.md](defects/protocols/pipelined-write-overtaken.md) | A pipelined write behind a read was overtaken by the next write |
| [reads-between-pipelined-writes.md](defects/protocols/reads-between-pipelined-writes.md) | Reads between pipelined writes each took a round trip |
| [redis-py-pipeline-resends.md](defects/protocols/redis-py-pipeline-resends.md) | A redis-py cluster pipeline resent writes |
| [refused-exec-reply.md](defects/protocols/refused-exec-reply.md) | A refusal replaced the whole EXEC reply |
| [rejected-value-executed.md](defects/protocols/rejected-value-executed.md) | A rejected value ran as commands |
| [rueidis-shared-read.md](defects/protocols/rueidis-shared-read.md) | A late DoCache got a replaced value |
| [slot-map-named-a-closed-port.md](defects/protocols/slot-map-named-a-closed-port.md) | A rolling restart failed reads of go-redis |
| [slow-client-closed.md](defects/protocols/slow-client-closed.md) | A slow client was closed as if it had stopped |

### Overload

| File | Subject |
| --- | --- |
| [clients-took-every-descriptor.md](defects/overload/clients-took-every-descriptor.md) | Idle clients took every descriptor, and a process never reconnected |
| [collections-under-a-cpu-quota.md](defects/overload/collections-under-a-cpu-quota.md) | Refusals long after a spike coincide with garbage collections |
| [dependent-pipeline-overload.md](defects/overload/dependent-pipeline-overload.md) | SET, GET pipelines were refused as overload |
| [expired-read-backlog.md](defects/overload/expired-read-backlog.md) | Replies to expired reads filled a connection |
| [expired-writes-filled-the-link.md](defects/overload/expired-writes-filled-the-link.md) | Expired writes filled the link to the origin |
| [free-fills-kept-their-requests.md](defects/overload/free-fills-kept-their-requests.md) | A gateway kept finished requests, and doubled its memory |
| [http-pipeline-false-overload.md](defects/overload/http-pipeline-false-overload.md) | HTTP pipelines made an idle node refuse requests |
| [idle-node-refused-large-requests.md](defects/overload/idle-node-refused-large-requests.md) | An idle small node refused legal requests |
| [large-replies-outlasted-their-burst.md](defects/overload/large-replies-outlasted-their-burst.md) | Large replies outlasted their burst, and bulk reads were refused |
| [late-replies.md](defects/overload/late-replies.md) | Replies came after the request timeout |
| [overdue-window-ended-in-stall.md](defects/overload/overdue-window-ended-in-stall.md) | A stall gave overdue commands a second timeout |
| [overload-at-fixed-rates.md](defects/overload/overload-at-fixed-rates.md) | Reported collapses, repeated at fixed rates |
| [pause-refused-streaming-writes.md](defects/overload/pause-refused-streaming-writes.md) | After a pause, a bulk loader was refused without bound |
| [stalls-prolong-shedding.md](defects/overload/stalls-prolong-shedding.md) | Stalls prolonged shedding after a spike |
| [write-behind-reads-after-pause.md](defects/overload/write-behind-reads-after-pause.md) | A write behind reads outlasted the refusals after a pause |

### Security

| File | Subject |
| --- | --- |
| [certs-issue-during-rotation.md](defects/security/certs-issue-during-rotation.md) | Step 1 of a CA rotation cut off machines with their own keys |
| [connection-admission.md](defects/security/connection-admission.md) | Idle connections locked out clients and writes |
| [credentials-with-invalid-file.md](defects/security/credentials-with-invalid-file.md) | A removed credential kept working while the credentials file was invalid |
| [credentials-with-missing-file.md](defects/security/credentials-with-missing-file.md) | A removed credential kept working while the credentials file was missing |
| [silent-handshake-order.md](defects/security/silent-handshake-order.md) | A silent handshake outlasted a younger one |
| [tls-buffers-locked-out-clients.md](defects/security/tls-buffers-locked-out-clients.md) | The TLS buffers of a busy pool locked out new clients |

### Operations

| File | Subject |
| --- | --- |
| [accepted-settings-end-a-role.md](defects/operations/accepted-settings-end-a-role.md) | check-config accepted settings with which a role exited |
| [blocked-standard-error.md](defects/operations/blocked-standard-error.md) | A full or closed standard error hung or killed a process |
| [contradicting-documents.md](defects/operations/contradicting-documents.md) | The documents contradicted each other |
| [drain-beside-a-dead-node.md](defects/operations/drain-beside-a-dead-node.md) | drain stalled beside a dead node, and succeeded for a crashed one |
| [lost-processes-were-skipped.md](defects/operations/lost-processes-were-skipped.md) | A CA rotation skipped a lost node, and a dead gateway was forgotten |
| [pod-was-ready-before-its-peers-redialed.md](defects/operations/pod-was-ready-before-its-peers-redialed.md) | A rolling upgrade stopped one admission server before the nodes had reached the other |
| [ready-origin-without-the-log.md](defects/operations/ready-origin-without-the-log.md) | An origin that was cut off from the log reported ready |
| [release-name-beside-a-holder.md](defects/operations/release-name-beside-a-holder.md) | release-name succeeded beside a running holder |
| [status-hid-node-at-reused-address.md](defects/operations/status-hid-node-at-reused-address.md) | Operator commands took any process at a node's address for it |
| [status-looked-better-than-the-fleet.md](defects/operations/status-looked-better-than-the-fleet.md) | The status and a report file looked better than the fleet |
| [status-omitted-refusals-and-moved-hosts.md](defects/operations/status-omitted-refusals-and-moved-hosts.md) | The status omitted refusals, and its page kept a replaced host |
| [status-omitted-stopped-gateway.md](defects/operations/status-omitted-stopped-gateway.md) | A rolling restart could stop every gateway |
| [wait-while-a-spare-is-added.md](defects/operations/wait-while-a-spare-is-added.md) | `status --wait` could not succeed while a spare was added |
| [waiting-origin-answered-404.md](defects/operations/waiting-origin-answered-404.md) | `warm` exited with "404 page not found" during `create-log` |
| [warm-under-the-former-map.md](defects/operations/warm-under-the-former-map.md) | After `create-log`, `warm` succeeded and left two thirds of the rows cold |

### Tests

| File | Subject |
| --- | --- |
| [audit-needed-an-unchanged-key.md](defects/tests/audit-needed-an-unchanged-key.md) | The audit's test never timed a change in Redis on starved cores |
| [connector-tests-on-a-stalling-host.md](defects/tests/connector-tests-on-a-stalling-host.md) | The PostgreSQL connector's tests failed on a host that stalls |
| [expired-fills-were-not-counted.md](defects/tests/expired-fills-were-not-counted.md) | `long-pause` counted no rejected fill |
| [metered-seeds-did-not-replay.md](defects/tests/metered-seeds-did-not-replay.md) | Seeds on simulated cores did not replay |
| [mock-node-reset-its-replies.md](defects/tests/mock-node-reset-its-replies.md) | A mock node's reset discarded replies that it had counted |
| [model-did-not-recover.md](defects/tests/model-did-not-recover.md) | Two schedules of the PostgreSQL model did not recover on a busy machine |
| [paused-backend-held-a-lock.md](defects/tests/paused-backend-held-a-lock.md) | A test hung after it paused a PostgreSQL backend |
| [postgres-model-strictness.md](defects/tests/postgres-model-strictness.md) | The PostgreSQL model had been loosened, and drew no trigger beside a write |
| [postgres-restore-tests.md](defects/tests/postgres-restore-tests.md) | Tests of restores and confirmations had become weaker |
| [process-tests-on-a-busy-machine.md](defects/tests/process-tests-on-a-busy-machine.md) | Tests on real processes, and mutants, depended on the machine's speed |
| [restored-fault-checks.md](defects/tests/restored-fault-checks.md) | Seven fault tests had become weaker |
| [scan-deadline-ignored-budget.md](defects/tests/scan-deadline-ignored-budget.md) | The simulation's deadline for a scan ignored the budget |
| [scheduler-missed-a-binding.md](defects/tests/scheduler-missed-a-binding.md) | A pod stayed pending, and a mutant survived |
| [suspected-wrong-answers.md](defects/tests/suspected-wrong-answers.md) | Suspected wrong answers that did not show |
| [tests-on-two-cores.md](defects/tests/tests-on-two-cores.md) | The tests failed on two cores with PostgreSQL installed |
| [tests-that-timed-the-machine.md](defects/tests/tests-that-timed-the-machine.md) | In-process tests failed on a slow or pausing machine |
| [simulated-row-lock-outlived-its-session.md](defects/tests/simulated-row-lock-outlived-its-session.md) | The simulated database kept a killed origin's row lock |
| [three-mutants-survived-the-fixes.md](defects/tests/three-mutants-survived-the-fixes.md) | Three mutants survived after unrelated fixes |
| [transfer-latency-test.md](defects/tests/transfer-latency-test.md) | A weakened test no longer showed that transfers yield to reads |
| [verify-fleet-after-a-lowered-budget.md](defects/tests/verify-fleet-after-a-lowered-budget.md) | `verify-fleet` counted a no-op as a write |
| [weakened-scenarios.md](defects/tests/weakened-scenarios.md) | Scenarios and simulated checks had been loosened |
