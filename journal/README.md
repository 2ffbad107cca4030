# Journal

One file per design decision: the problem, what was tried, the numbers, and the wrong guesses.

| File | Subject |
| --- | --- |
| [prior-art.md](prior-art.md) | Version fencing, coalescing and leases; why the log carries values |
| [baseline.md](baseline.md) | The commit that later versions are measured against |
| [first-release-figures.md](first-release-figures.md) | Every figure of the first release, with its conditions |
| [event-loop.md](event-loop.md) | State machines, batching, and detecting a paused peer |
| [install-path.md](install-path.md) | The one install path, fenced transfer chunks, gaps and held invalidations |
| [snapshot-changes.md](snapshot-changes.md) | Snapshots that append their changes |
| [bulk-transfer.md](bulk-transfer.md) | Warming a node at link speed |
| [spare-capacity.md](spare-capacity.md) | Pacing transfers without a high minimum rate |
| [frequency-tiers.md](frequency-tiers.md) | Read frequencies in chunks and snapshots, and the hot tiers of a transfer |
| [multi-core-warm-up.md](multi-core-warm-up.md) | Decoding chunks and answering other nodes outside the event loop |
| [store.md](store.md) | Off-heap layout, lock-free reads and eviction |
| [executable-pages.md](executable-pages.md) | The executable's share of a node's memory |
| [churn.md](churn.md) | Tombstones, existence filters that grow, and a logarithmic read counter |
| [connection-loop.md](connection-loop.md) | Client connections as state machines on a loop |
| [hit-path.md](hit-path.md) | The RESP epoll loop, gathered lookups and their roofline |
| [large-values.md](large-values.md) | Copies, prefetches and buffers for values from 1 KiB to 1 MiB, and paired measurement on a busy machine |
| [log.md](log.md) | One Raft group, its storage, elections and rejoin |
| [log-replay.md](log-replay.md) | Replaying the log on a node, and serving it from a replica |
| [log-catch-up.md](log-catch-up.md) | Pacing replicas and nodes that are behind, after a heal or a leader's return |
| [origin.md](origin.md) | Commits, publishing, shares and exports |
| [shards.md](shards.md) | Shards of the origin and the log, and their write rates |
| [warm.md](warm.md) | Scanning the origin into a running fleet |
| [postgres.md](postgres.md) | Following a database that applications write directly |
| [postgres-evidence.md](postgres-evidence.md), [postgres-model-test.md](postgres-model-test.md) | Positive evidence in the PostgreSQL origin, and the model that tests it |
| [shop-trial.md](shop-trial.md) | A shop through migrations, a repricing and a switchover, and a faster WAL sender |
| [postgres-isolation.md](postgres-isolation.md) | Keeping a large transaction, a discard or an unprintable row from affecting other families |
| [versions-after-a-lost-origin.md](versions-after-a-lost-origin.md) | Versions that rise whatever the clock says |
| [admission.md](admission.md) | Permits, pacing and what to refuse |
| [placement.md](placement.md) | Assigning and moving partitions |
| [node-names.md](node-names.md) | The lease that keeps two processes from answering under one name |
| [returning-region.md](returning-region.md) | A region that returns under other names or addresses |
| [reply-order.md](reply-order.md) | Monotonic replies on a pipelined connection |
| [client.md](client.md) | The Go client's protocol, routes and batching |
| [client-cpu.md](client-cpu.md) | The Go client's CPU time per key |
| [router.md](router.md) | One router for the Go client, the gateway and the simulation |
| [routing-core.md](routing-core.md) | One routing core for clients, gateways and nodes |
| [shard-routing.md](shard-routing.md) | Routing across shards, and isolating a dead one |
| [silent-region.md](silent-region.md) | Routing around silent regions, slow nodes and warming nodes |
| [gateway.md](gateway.md), [gateway-cost.md](gateway-cost.md), [gateway-scale.md](gateway-scale.md) | The gateway's floors and writes, its CPU time, and 3,000 clients on 60 machines |
| [full-size.md](full-size.md) | 400 machines behind gateways, and 384 in shards |
| [gateway-width.md](gateway-width.md) | Why gateways collapsed in front of 133 nodes |
| [forwarding.md](forwarding.md) | Forwarded reads, when to hold a batch, hot copies, and the Go client's CPU time |
| [load-per-core.md](load-per-core.md) | The highest load that survives a cold restart, and raw system calls |
| [alternatives.md](alternatives.md) | The main job on cache-aside and on Valkey replicas |
| [stock-clients.md](stock-clients.md) | Testing client settings, client-side caches, and authentication on RESP |
| [http.md](http.md) | Serving reads without `http.Server`, and the batch format |
| [overload.md](overload.md) | Retry storms, small heaps, a lock convoy, CPU cost, and every region empty at 400 nodes |
| [overload-control.md](overload-control.md) | One overload design for the node, and the targets that it misses |
| [overload-recovery.md](overload-recovery.md) | Why recovery from an overload was late |
| [overload-mechanisms.md](overload-mechanisms.md) | What each of the node's overload mechanisms gains |
| [load-generator.md](load-generator.md) | Thousands of clients, and the overload scenarios |
| [checker.md](checker.md), [scenarios.md](scenarios.md) | The load generator, the checker and scenario files |
| [simulation.md](simulation.md), [mutation.md](mutation.md) | Seeded simulation and mutation tests |
| [simulated-cpu.md](simulated-cpu.md), [simulated-gateway.md](simulated-gateway.md) | CPU cost, gateways and routers in the simulation |
| [chaos.md](chaos.md), [separate-machines.md](separate-machines.md) | Faults on real processes and real machines |
| [scale.md](scale.md) | The message budget of 400 small machines, and what broke at each size |
| [stalls.md](stalls.md) | Idle nodes that collected garbage without pause, a write stall, and late reads at the end of an outage |
| [observability.md](observability.md) | The status page, its plots, latency metrics and alerts |
| [status-headline.md](status-headline.md) | A status that says what clients get |
| [rolling-restart.md](rolling-restart.md) | Draining each role, and resuming shares across a restart of the origin |
| [held-writes.md](held-writes.md) | Holding writes during the origin's restart |
| [operator-commands.md](operator-commands.md) | Budget changes, explain, status and moving a log replica |
| [configuration.md](configuration.md) | One config file, and what `init` creates |
| [transport-security.md](transport-security.md) | Role certificates, credentials, rotation and the cost of TLS |
| [new-user-trial.md](new-user-trial.md) | A secured deployment from the docs alone, and the mistakes that it did not survive |
| [audit.md](audit.md) | Independent reviews of the promises |
| [postgres-audit.md](postgres-audit.md) | Outside checks of the PostgreSQL origin, and the faults that they found |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | Reads, writes and a region's restart, before and after the fixes below |

## Bugs

| File | Subject |
| --- | --- |
| [aborted-exec-reply.md](aborted-exec-reply.md) | A rejected command in MULTI shifted phpredis's replies |
| [accepted-settings-end-a-role.md](accepted-settings-end-a-role.md) | check-config accepted settings with which a role exited |
| [admission-exit-waits-for-slow-reads.md](admission-exit-waits-for-slow-reads.md) | Admission took 10 s to exit |
| [batch-status-schema.md](batch-status-schema.md) | A batch status was outside the schema |
| [blocked-standard-error.md](blocked-standard-error.md) | A full or closed standard error hung or killed a process |
| [budget-lost-with-the-origin-directory.md](budget-lost-with-the-origin-directory.md) | A lowered budget was lost with the disk |
| [certs-issue-during-rotation.md](certs-issue-during-rotation.md) | Step 1 of a CA rotation cut off machines with their own keys |
| [connection-admission.md](connection-admission.md) | Idle connections locked out clients and writes |
| [contradicting-documents.md](contradicting-documents.md) | The documents contradicted each other |
| [crawler-priority-after-gap.md](crawler-priority-after-gap.md) | Crawlers had normal priority after a gap |
| [credentials-with-invalid-file.md](credentials-with-invalid-file.md) | A removed credential kept working while the credentials file was invalid |
| [cut-off-owner-blocks-region.md](cut-off-owner-blocks-region.md) | An owner without the log or admission blocked its keys |
| [dead-owner-blocks-transfers.md](dead-owner-blocks-transfers.md) | Refilled nodes never donated while a third owner was down |
| [default-settings-resend.md](default-settings-resend.md) | Libraries resend writes by default |
| [delete-raced-an-insert.md](delete-raced-an-insert.md) | DEL returned 0 for a row that it deleted |
| [dependent-pipeline-overload.md](dependent-pipeline-overload.md) | SET, GET pipelines were refused as overload |
| [discarded-rows-return-after-restart.md](discarded-rows-return-after-restart.md) | Truncated rows returned after a restart |
| [drain-beside-a-dead-node.md](drain-beside-a-dead-node.md) | drain stalled beside a dead node, and succeeded for a crashed one |
| [earlier-reply-marks-stale-as-fresh.md](earlier-reply-marks-stale-as-fresh.md) | An earlier reply made a marked-stale one fresh |
| [empty-replaced-log-host.md](empty-replaced-log-host.md) | An empty replaced log host let an old disk prove a stale head |
| [expired-holder-restarted-the-wait.md](expired-holder-restarted-the-wait.md) | A node that had moved twice stopped answering again |
| [expired-read-backlog.md](expired-read-backlog.md) | Replies to expired reads filled a connection |
| [export-ignored-by-replacement-nodes.md](export-ignored-by-replacement-nodes.md) | Replacement nodes ignored their installed export |
| [export-omits-undecoded-rows.md](export-omits-undecoded-rows.md) | An export omitted rows with unchanged TOAST values |
| [family-discard-restarts-transfers.md](family-discard-restarts-transfers.md) | A discard of any family restarted every transfer |
| [fill-survives-discard.md](fill-survives-discard.md) | A fill in flight survived a discard |
| [filter-answers-unmapped-family.md](filter-answers-unmapped-family.md) | An existence filter answered for a family that it was not built from |
| [filters-off-after-a-gap.md](filters-off-after-a-gap.md) | Existence filters stayed off after a gap |
| [first-call-with-shards.md](first-call-with-shards.md) | A new client refused other shards' keys |
| [first-map-outlasts-the-name-lease.md](first-map-outlasts-the-name-lease.md) | A new log's first map could outlast the name lease |
| [former-system-after-create-log.md](former-system-after-create-log.md) | The origin returned to the cluster from before a major upgrade |
| [full-log-disk.md](full-log-disk.md) | Log replicas with full disks never started again |
| [full-origin-disk-blocks-commits.md](full-origin-disk-blocks-commits.md) | A full disk hung the origin |
| [gateway-address-without-map.md](gateway-address-without-map.md) | A gateway address never led to the nodes |
| [gateway-early-write-timeout.md](gateway-early-write-timeout.md) | A gateway ended writes early |
| [gateway-threads-exceed-memory.md](gateway-threads-exceed-memory.md) | A small gateway exceeded its memory on a machine with many cores |
| [handover-with-slow-log-disks.md](handover-with-slow-log-disks.md) | With two slow disks, the leader gave up a working leadership |
| [identity-column-in-a-written-value.md](identity-column-in-a-written-value.md) | A value with an identity column could not be written back |
| [paused-backend-held-a-lock.md](paused-backend-held-a-lock.md) | A test hung after it paused a PostgreSQL backend |
| [phpredis-error-is-false.md](phpredis-error-is-false.md) | phpredis returns false for a refusal, as for an absent key |
| [receive-buffers-of-many-peers.md](receive-buffers-of-many-peers.md) | The buffers of many peers took a node past `cache.memory` |
| [heap-above-its-share.md](heap-above-its-share.md) | A heap above its share took a node past `cache.memory` |
| [hot-copy-refresh-with-recycled-key.md](hot-copy-refresh-with-recycled-key.md) | A hot copy was refreshed under a recycled key |
| [http-redirect-changes-key.md](http-redirect-changes-key.md) | An HTTP redirect changed the key |
| [http10-chunk-framing.md](http10-chunk-framing.md) | HTTP/1.0 stored chunk framing |
| [refused-read-kept-a-fill.md](refused-read-kept-a-fill.md) | A refused read kept a fill |
| [replaying-owner-blocked-other-regions.md](replaying-owner-blocked-other-regions.md) | A replaying node made healthy regions refuse keys |
| [restored-fault-checks.md](restored-fault-checks.md) | Seven fault tests had become weaker |
| [silent-handshake-order.md](silent-handshake-order.md) | A silent handshake outlasted a younger one |
| [slow-fill-and-one-write.md](slow-fill-and-one-write.md) | One write during a slow origin read refuses the miss |
| [start-on-an-unfinished-copy.md](start-on-an-unfinished-copy.md) | A refused start changed an unfinished copy |
| [time-keys-outside-four-digits.md](time-keys-outside-four-digits.md) | A date key after 9999, or BC, was an error unless it was cached |
| [transfer-extended-a-hold.md](transfer-extended-a-hold.md) | A transfer extended the hold of a single invalidation |
| [value-column-dropped-an-offset.md](value-column-dropped-an-offset.md) | A value column dropped a timestamp's offset |
| [verify-fleet-after-a-lowered-budget.md](verify-fleet-after-a-lowered-budget.md) | `verify-fleet` counted a no-op as a write |
| [incomplete-origin-directory.md](incomplete-origin-directory.md) | A refused start deleted the rows |
| [ipv6-redirect.md](ipv6-redirect.md) | MOVED put an IPv6 host in brackets |
| [joins-forgotten-by-a-new-leader.md](joins-forgotten-by-a-new-leader.md) | A region stayed unbalanced after a change of leader |
| [lagging-family-miss-times-out.md](lagging-family-miss-times-out.md) | A miss of a lagging family timed out if another region had the key |
| [lagging-log-replica-reports-ready.md](lagging-log-replica-reports-ready.md) | A log replica that was far behind reported ready |
| [relayed-write-order.md](relayed-write-order.md) | A cancelled relayed write overwrote the next, and ordered relaying was slow |
| [late-relayed-writes.md](late-relayed-writes.md) | A relayed write landed after its timeout |
| [log-on-an-unfinished-copy.md](log-on-an-unfinished-copy.md) | Log replicas served a truncated copy, or deleted an incomplete one |
| [power-loss-after-a-promotion.md](power-loss-after-a-promotion.md) | A log replica reported ready before its promotion was durable |
| [export-with-first-release-admission.md](export-with-first-release-admission.md) | An export blamed the connection for admission servers that were too old |
| [log-of-two-replicas.md](log-of-two-replicas.md) | A log of two replicas needed `create-log` after one lost disk |
| [low-transfer-rate.md](low-transfer-rate.md) | A very low transfer rate copied one entry per round trip |
| [metered-seeds-did-not-replay.md](metered-seeds-did-not-replay.md) | Seeds on simulated cores did not replay |
| [moved-node-waited-at-each-restart.md](moved-node-waited-at-each-restart.md) | A node whose name had moved waited again at each restart |
| [read-backlog-refuses-writes.md](read-backlog-refuses-writes.md) | A backlog of reads made the Go client refuse writes |
| [release-name-beside-a-holder.md](release-name-beside-a-holder.md) | release-name succeeded beside a running holder |
| [replace-log-announcement-lost.md](replace-log-announcement-lost.md) | The log stopped if its leader restarted during `replace-log` |
| [tls-buffers-locked-out-clients.md](tls-buffers-locked-out-clients.md) | The TLS buffers of a busy pool locked out new clients |
| [reads-between-pipelined-writes.md](reads-between-pipelined-writes.md) | Reads between pipelined writes each took a round trip |
| [burst-taken-for-overload.md](burst-taken-for-overload.md) | A starved Go client took one burst for an overload |
| [idle-node-refused-large-requests.md](idle-node-refused-large-requests.md) | An idle small node refused legal requests |
| [pipelined-write-overtaken.md](pipelined-write-overtaken.md) | A pipelined write behind a read was overtaken by the next write |
| [mget-error-as-value.md](mget-error-as-value.md) | rueidis returned the text of a refusal as a value |
| [http-pipeline-false-overload.md](http-pipeline-false-overload.md) | HTTP pipelines made an idle node refuse requests |
| [late-replies.md](late-replies.md) | Replies came after the request timeout |
| [overdue-window-ended-in-stall.md](overdue-window-ended-in-stall.md) | A stall gave overdue commands a second timeout |
| [pause-refused-streaming-writes.md](pause-refused-streaming-writes.md) | After a pause, a bulk loader was refused without bound |
| [late-writes.md](late-writes.md) | An unknown write overtook a later one |
| [locked-table-stops-scan.md](locked-table-stops-scan.md) | One locked table stopped the scan of all |
| [pause-counted-by-the-wall-clock.md](pause-counted-by-the-wall-clock.md) | Evidence outlived a pause that only the wall clock counted |
| [log-and-security-leads.md](log-and-security-leads.md) | Leads on the log, the clock and security |
| [log-replay-livelock.md](log-replay-livelock.md) | A node on a slow link never caught up with the log |
| [log-restart-with-one-replica-down.md](log-restart-with-one-replica-down.md) | With one log replica down, restarting another stopped the log |
| [longest-timeout-overflows.md](longest-timeout-overflows.md) | The longest timeout expired after 160 ms |
| [shared-read-outlasts-unready-shard.md](shared-read-outlasts-unready-shard.md) | A shared read outlasted the bound of a restarting shard |
| [relay-forgot-its-connection.md](relay-forgot-its-connection.md) | A relay forgot its connection within a pipeline |
| [gateway-incomplete-replies.md](gateway-incomplete-replies.md) | Incomplete replies took a gateway past its memory limit |
| [collections-under-a-cpu-quota.md](collections-under-a-cpu-quota.md) | Refusals long after a spike coincide with garbage collections |
| [marked-stale-lost-at-deadline.md](marked-stale-lost-at-deadline.md) | Marked-stale replies arrived after the router's deadline |
| [miss-limit-ignores-family-weight.md](miss-limit-ignores-family-weight.md) | The miss limit ignored family weights |
| [native-input-overwritten.md](native-input-overwritten.md) | A native read returned another key's value |
| [new-with-silent-address.md](new-with-silent-address.md) | One silent address failed client.New |
| [node-confirmed-its-own-name.md](node-confirmed-its-own-name.md) | A node at a dead node's address confirmed its own name |
| [old-log-map-hides-nodes.md](old-log-map-hides-nodes.md) | A map of the old log hid every new node |
| [old-origin-disk-from-a-recovery.md](old-origin-disk-from-a-recovery.md) | An origin's disk copy from a recovery kept a replaced price |
| [origin-read-memory.md](origin-read-memory.md) | Unanswered reads had no bound in bytes |
| [busy-donor-kept-sending.md](busy-donor-kept-sending.md) | A busy donor kept sending chunks, and its own reads were late |
| [overload-at-fixed-rates.md](overload-at-fixed-rates.md) | Reported collapses, repeated at fixed rates |
| [partial-export-replaces-snapshot.md](partial-export-replaces-snapshot.md) | A partial export replaced a full snapshot |
| [periodic-discard-restarts-scan.md](periodic-discard-restarts-scan.md) | A periodic TRUNCATE restarted every scan of all families |
| [postgres-added-default-null.md](postgres-added-default-null.md) | The NULL of a column with an added default |
| [postgres-altered-input.md](postgres-altered-input.md) | A SET stored another value than it was given |
| [postgres-altered-type-text.md](postgres-altered-type-text.md) | An altered type kept its old text |
| [postgres-bulk-changes-delay-markers.md](postgres-bulk-changes-delay-markers.md) | Bulk changes refuse other families (open) |
| [postgres-cancelled-standby-wait.md](postgres-cancelled-standby-wait.md) | The origin cancelled its write's wait for a standby |
| [postgres-commit-lock.md](postgres-commit-lock.md) | Terminating an earlier writer skipped its wait for a standby |
| [postgres-changing-toast-row.md](postgres-changing-toast-row.md) | An often updated row with a TOAST column was unreadable |
| [postgres-config-panics.md](postgres-config-panics.md) | Config files ended the origin |
| [postgres-drop-slot-report.md](postgres-drop-slot-report.md) | Dropping a slot reported success while it remained |
| [postgres-earlier-writer.md](postgres-earlier-writer.md) | A write of an earlier session could land late |
| [postgres-accepted-history.md](postgres-accepted-history.md) | A former primary without a slot was followed |
| [postgres-old-write-connection.md](postgres-old-write-connection.md) | The write connection kept old plans and settings |
| [postgres-other-partitions.md](postgres-other-partitions.md) | A lock on one partition refused the others |
| [postgres-repeated-delete.md](postgres-repeated-delete.md) | A delete of an absent key was always unknown |
| [postgres-replaced-row.md](postgres-replaced-row.md) | A SET denied a row that was being replaced |
| [postgres-restore-tests.md](postgres-restore-tests.md) | Tests of restores and confirmations had become weaker |
| [rejected-login-hid-promotion.md](rejected-login-hid-promotion.md) | A rejected login hid a standby's promotion |
| [closed-idle-connection.md](closed-idle-connection.md) | After an idle connection was closed, a password change refused every read |
| [postgres-former-primary.md](postgres-former-primary.md) | The origin followed a former primary |
| [postgres-gap-recovery-scope.md](postgres-gap-recovery-scope.md) | Recovery from a gap waited for unrelated tables |
| [postgres-identity-override.md](postgres-identity-override.md) | SET overrode GENERATED ALWAYS |
| [postgres-invisible-commits-deadlock.md](postgres-invisible-commits-deadlock.md) | Commits that waited for a standby deadlocked the origin |
| [postgres-json-default.md](postgres-json-default.md) | A column default stopped every family |
| [postgres-lock-waits-add-up.md](postgres-lock-waits-add-up.md) | Lock waits added up and failed other tables' writes |
| [postgres-locked-catalog-row.md](postgres-locked-catalog-row.md) | A former lock of a catalog row refused a family |
| [postgres-locked-partition.md](postgres-locked-partition.md) | A lock on one partition failed other tables' writes |
| [postgres-login-trigger.md](postgres-login-trigger.md) | A login trigger changed the text of values |
| [postgres-login-with-another-role.md](postgres-login-with-another-role.md) | A login with another role could not see its own backends |
| [postgres-lookup-scans.md](postgres-lookup-scans.md) | Misses and scan pages read whole tables |
| [postgres-maintenance-limits.md](postgres-maintenance-limits.md) | Limits that PostgreSQL's maintenance meets |
| [postgres-misplaced-rows.md](postgres-misplaced-rows.md) | Rows in another shard's database were silently absent |
| [postgres-misses-starve-backlog.md](postgres-misses-starve-backlog.md) | Misses of a lagging family starved the applier |
| [postgres-missing-password-file.md](postgres-missing-password-file.md) | A missing password file stopped cached reads |
| [postgres-model-strictness.md](postgres-model-strictness.md) | The PostgreSQL model had been loosened, and drew no trigger beside a write |
| [postgres-moved-endpoint.md](postgres-moved-endpoint.md) | Writes were acknowledged after the URL had moved |
| [postgres-nested-array.md](postgres-nested-array.md) | A deeply nested array exhausted the origin |
| [postgres-nested-times.md](postgres-nested-times.md) | Times inside containers were stored hours off |
| [postgres-new-enum-label.md](postgres-new-enum-label.md) | A new enum label discarded its families |
| [postgres-new-partition-identity.md](postgres-new-partition-identity.md) | An empty new partition discarded and blocked its family |
| [postgres-queued-write.md](postgres-queued-write.md) | A write started in PostgreSQL long after its timeout |
| [postgres-rejected-logins.md](postgres-rejected-logins.md) | Rejected logins stopped a healthy session |
| [postgres-reload-search-path.md](postgres-reload-search-path.md) | Reload checked one table and served another |
| [postgres-setup-with-another-role.md](postgres-setup-with-another-role.md) | The set-up granted to the login instead of its role |
| [postgres-silent-host.md](postgres-silent-host.md) | A silent host delayed every request |
| [postgres-skipped-update-inserted.md](postgres-skipped-update-inserted.md) | A skipped UPDATE ran an INSERT |
| [postgres-skipped-write-acknowledged.md](postgres-skipped-write-acknowledged.md) | A write that a trigger undid was acknowledged |
| [postgres-slow-host.md](postgres-slow-host.md) | A slow host, or a name's new address, hid a promotion |
| [postgres-smart-shutdown.md](postgres-smart-shutdown.md) | A listed standby's smart shutdown did not end |
| [postgres-statement-triggers.md](postgres-statement-triggers.md) | SET ran the statement triggers of both INSERT and UPDATE |
| [postgres-store-growth.md](postgres-store-growth.md) | The PostgreSQL origin's disk grew with every deleted key |
| [postgres-transaction-timeout.md](postgres-transaction-timeout.md) | A database's transaction_timeout ended every stream |
| [postgres-write-after-migration.md](postgres-write-after-migration.md) | A DEL after a migration deleted other data |
| [postgres-write-back.md](postgres-write-back.md) | Writing a value back changed json and xml text |
| [postgres-write-deadlock.md](postgres-write-deadlock.md) | Writes aborted a migration with a deadlock |
| [postgres-writer-settings.md](postgres-writer-settings.md) | Triggers ran with the origin's output settings |
| [redis-py-pipeline-resends.md](redis-py-pipeline-resends.md) | A redis-py cluster pipeline resent writes |
| [refused-exec-reply.md](refused-exec-reply.md) | A refusal replaced the whole EXEC reply |
| [refused-keys-block-family-misses.md](refused-keys-block-family-misses.md) | Refused keys blocked the other misses of their family |
| [region-refused-catalog-at-new-addresses.md](region-refused-catalog-at-new-addresses.md) | A region at new addresses refused the catalog |
| [region-without-nodes.md](region-without-nodes.md) | A Go client could not start in a region without nodes |
| [rejected-value-executed.md](rejected-value-executed.md) | A rejected value ran as commands |
| [repeated-changes-evict-at-restart.md](repeated-changes-evict-at-restart.md) | Repeated writes of one key caused evictions at a restart |
| [repeated-queries-share-one-permit.md](repeated-queries-share-one-permit.md) | One permit paid for three queries |
| [replace-log-without-leader.md](replace-log-without-leader.md) | `replace-log` waited for a leader that only it could bring back |
| [restored-primary-refused-after-create-log.md](restored-primary-refused-after-create-log.md) | After `create-log`, a restored primary was refused as a former one |
| [retry-after-with-unused-budget.md](retry-after-with-unused-budget.md) | A long retry-after blamed an unused budget |
| [router-reused-address.md](router-reused-address.md) | The router took any process at a node's address for it |
| [rpc-buffer-pool.md](rpc-buffer-pool.md) | The RPC buffer pool grew without bound |
| [rueidis-shared-read.md](rueidis-shared-read.md) | A late DoCache got a replaced value |
| [scan-deadline-ignored-budget.md](scan-deadline-ignored-budget.md) | The simulation's deadline for a scan ignored the budget |
| [scans-exceed-the-budget.md](scans-exceed-the-budget.md) | Scans and exports exceeded the budget |
| [shard-returns-with-old-budget.md](shard-returns-with-old-budget.md) | A shard returned with its old budget |
| [slow-client-closed.md](slow-client-closed.md) | A slow client was closed as if it had stopped |
| [slow-read-reported-as-exhausted-budget.md](slow-read-reported-as-exhausted-budget.md) | A slow origin read was reported as an exhausted budget |
| [small-writes-cost-origin-reads.md](small-writes-cost-origin-reads.md) | Small writes through several nodes cost origin reads |
| [stalls-prolong-shedding.md](stalls-prolong-shedding.md) | Stalls prolonged shedding after a spike |
| [standby-export-after-restore.md](standby-export-after-restore.md) | A standby export had rows of a lost history |
| [starved-owner-fails-reads.md](starved-owner-fails-reads.md) | A restarting node that was short of CPU failed other nodes' reads |
| [status-hid-node-at-reused-address.md](status-hid-node-at-reused-address.md) | Operator commands took any process at a node's address for it |
| [status-omitted-refusals-and-moved-hosts.md](status-omitted-refusals-and-moved-hosts.md) | The status omitted refusals, and its page kept a replaced host |
| [status-omitted-stopped-gateway.md](status-omitted-stopped-gateway.md) | A rolling restart could stop every gateway |
| [strict-reads-keep-old-fill.md](strict-reads-keep-old-fill.md) | Overlapping STRICT reads kept reading the origin |
| [suspected-wrong-answers.md](suspected-wrong-answers.md) | Suspected wrong answers that did not show |
| [tests-on-two-cores.md](tests-on-two-cores.md) | The tests failed on two cores with PostgreSQL installed |
| [transfer-latency-test.md](transfer-latency-test.md) | A weakened test no longer showed that transfers yield to reads |
| [truncate-during-rolling-upgrade.md](truncate-during-rolling-upgrade.md) | Rows that were truncated during a rolling upgrade returned |
| [truncate-fails-export.md](truncate-fails-export.md) | A periodic TRUNCATE failed every export |
| [unready-gateway-keeps-client.md](unready-gateway-keeps-client.md) | A client stayed on an unready gateway |
| [upgrade-kept-wrong-values.md](upgrade-kept-wrong-values.md) | An upgrade kept an earlier release's wrong values |
| [versions-after-a-fast-clock.md](versions-after-a-fast-clock.md) | Versions fell after two runs of create-log within the clocks' skew |
| [versions-after-hidden-records.md](versions-after-hidden-records.md) | Versions fell, or passed 2^53, after create-log |
| [versions-fell-under-a-moved-name.md](versions-fell-under-a-moved-name.md) | Versions fell under a name that had moved |
| [warm-reports-unloaded-rows.md](warm-reports-unloaded-rows.md) | Warming reported success for rows that it had not loaded |
| [warm-starts-during-origin-restart.md](warm-starts-during-origin-restart.md) | `warm` failed if it started while the origin restarted |
| [warm-without-nodes.md](warm-without-nodes.md) | `warm` succeeded without any cache node |
| [weakened-scenarios.md](weakened-scenarios.md) | Scenarios and simulated checks had been loosened |
| [write-behind-reads-after-pause.md](write-behind-reads-after-pause.md) | A write behind reads outlasted the refusals after a pause |
| [write-burst-blocks-transfer.md](write-burst-blocks-transfer.md) | A burst of writes to one partition blocked its transfer |
| [write-hold-outlasts-restart.md](write-hold-outlasts-restart.md) | The hold outlasted the origin's restart |
| [written-key-starves-with-slow-origin.md](written-key-starves-with-slow-origin.md) | A constantly written key starved with a slow origin |
