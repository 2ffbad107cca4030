# One ordered history of the budget

**Problem.** Model testers found five ways in which an earlier change of the budget beat a later one, or a lowering did not apply. The code had no order to consult.
A request drew its revision when its save began, a report was judged by itself and only if it was lower, and an adopted report was stored as the origin's own override.

**Design.** `budgetHistory.isLater` is the only comparison. Requests, starts and reports all pass through it, in the turn in which they arrive. One function, `advanceBudget`, then moves the result to the disk, the log and the shares.
The retry timer of `SetBudget`, the pending reduction with its two waits (before a grant, and in the PostgreSQL connector), and the separate replies for replicas are deleted.

| Step | Lowering | Raise |
| --- | --- | --- |
| Shares | At once | Once saved, and recorded in the log |
| In force | A second after the confirmations, the claim and the predecessor's lease; with standbys, also not before the record | With the shares |

| Question | Answer |
| --- | --- |
| Why does the command name the revision? | A queue in the origin orders only what has arrived. A request to a paused origin can arrive after its command, and after the next one. |
| Why not a compare-and-swap on the revision that the command saw? | It needs no clock, but the late request would still draw a revision above a lowering that only another shard has. |
| Why is a report limited by `authorizedBudget`? | Without a limit, a cache node's key could raise the budget. Without any raise by report, the result depends on which holder reports first, and a reverted setting stays low. |
| Why is a start not ordered by its revision alone? | The file changed at some earlier time. Shard 1's start with the new file would otherwise end an override that followed shard 0's. So under one configured budget a start is later only if it is lower. |
| Why does a replica store its own setting? | The replicated one may be another replica's, so [a restart looked like a change](../defects/admission/replica-restart-undid-a-lowering.md). |
| Why has a request for the configured budget `ConfiguredBudget` 0 on the wire? | It would look like such a start, and it is the most common raise. A new field would change three messages and the slot's record. Earlier releases only compare and store the number. |
| Why does an origin report an adopted override at its own revision? | It used to report the later one of its start. Now that a report can end a lowering, that could hide a lowering between the two. |
| Why does a raise wait for the log, also without standbys? | A copy or standby from before it would take over, and show the earlier budget as in force beside its predecessor's reads. |
| Why is a lowering in force without the log at a single origin? | That is released behaviour, and the command still waits for the record. |

**Considered, not built.** Adopting every raise from another shard's origin would make a missed raise heal itself. But a wrong clock, or a start that is dated too late, would then add load to the database.
Dating a start just after the stored revision removes the third case of `isLater`, but lets a restored origin's changed setting lose to any holder.

**Tests.** `TestLastChangeOfTheBudgetWinsInAnyOrderOfReports` runs 3,000 random histories of three shards, in which every state that ever existed is delivered to every shard in any order.
The simulation now accepts only the last acknowledged budget or a later request; it used to accept any unacknowledged one.

**Cost.** A raise takes a tick of up to 100 ms and a commit of the log, and adds a no-op record. With PostgreSQL it waits for the stream's next marker. The command makes one more request to each origin.
Settings whose last change came from a report have format 3, which earlier releases refuse until the next `lodestar budget N`. A cache node's key can end a lowering that an origin has only by report.

**Limits.** Clocks order two changes of which no origin has seen both. A restore of every disk beside silent holders [remains open](budget-exchange.md#why-a-silent-holder-cannot-be-awaited): the restored processes have none of the later entries.
A replica that restarts with a raise that it had saved but not recorded applies it at once, and requests the record.

**A lead that was left.** `areAllUpgraded` counts a log replica that is down by its last version, so the first claim can precede that replica's rollback, and 774188c then fails on the claim.
Requiring its presence would not close that, since it can stop just after its status. It would also leave a new fleet unfenced, in epoch 0, for as long as one replica is down. The upgrade steps already end rollbacks once every process has been upgraded.
