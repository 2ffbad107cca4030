# Keeping a lowered budget through a restore

**Problem.** Restored disks look like a fleet that was stopped at the backup, so only state outside them can show a later lowering. There were
[two partial mechanisms](../defects/admission/budget-lost-with-the-origin-directory.md). Shards exchanged a revision. Admission returned an offset, which orders nothing across a second restore or a new log.

**Design.** Every change has a revision, in one shard too: the wall-clock time, raised above every revision that the origin has seen. A change of `origin.budget` counts as one.
Admission, nodes, gateways, log replicas, other origins and the slot's record in PostgreSQL keep the latest state. The origin applies a reported budget that is lower and not older than its own.
The origin's use of the offset, and its special cases for an operator's change, are deleted. The record that a lowering adds to the log stays, because it alone is durable without a database.

| Question | Answer |
| --- | --- |
| Why not take the lowest reported budget? | A holder that missed a raise would undo it at an ordinary restart. |
| Why does a holder report first? | An origin that starts with a changed `origin.budget` draws a new revision, which would overwrite the holder's lower budget unseen. |
| Why is each report judged by itself? | The shards' code kept only the highest revision. With more holders that can be an echo of the origin's own state, which hides a lower one. |
| Why not apply a report before the log has answered? | A start that the log refuses must change nothing. |
| Why is PostgreSQL written in the background? | A lowering must work while it is overloaded or down. It is read at the start of each session, before any query. |
| Why does a change of `origin.budget` keep the previous change's revision? | After A, B and A again, a paused node brought back an override of the first A. Ending every known revision instead also ended an override that a peer had under the new setting at the same revision. |
| Why does admission not merge the states of a 774188c origin? | They all have revision 0, so the lowest one won, and undid a raise once the origin was upgraded. Admission returns that origin's last state and offset, as that release did. |
| Why not wait for every holder? | The origin does not know the nodes, and any wait delays misses after each crash. Holders redial every 250 ms, and a new share is unusable for 1 s. |

[One ordered history](budget-history.md) has since replaced the judging of each report by itself, and the wait for the log before a report applies.

**Tests.** `TestNodeKeepsALoweredBudgetThroughTwoRestores`, `TestRestoreOfAnEarlierLogKeepsALoweredBudget`, `TestCreateLogRaisesTheBudget` and `TestDatabaseKeepsTheBudget`.
On real processes, `TestRestoreOfEveryDirectoryKeepsALoweredBudget` leaves only a node, a gateway, an admission server or the database, and then raises the budget.

**Cost.** Two small messages for each connection to the origin, one for each holder at each change, and one short connection to PostgreSQL at each change.
A node's credentials can now lower the budget. A wrong clock errs low: the operator repeats the raise.

**Limits.** A holder that is paused or cut off has no effect until it connects. By the timeouts, that can be half a second too late for a sole holder whose dial to a silent host was pending.
If nothing survives, only the operator knows, so the restore procedure goes through `create-log --budget`.

## Why a silent holder cannot be awaited

The origin, the log and the database's record are the same bytes, and receive the same messages, in two histories:

1. The fleet loses power, and starts again. A gateway never returns.
2. The fleet loses power, its volumes are snapshotted, and it starts again. A new gateway joins, the budget is lowered, and that gateway is paused. Every other process stops, and starts from the snapshots.

Misses must resume in the first, and the same reads exceed the lower budget in the second. No part of the stored budget is safe, since the lowering may be to 1.
So a sound rule must stop all misses after every power loss until an operator confirms the budget. Nothing below was built.

| Rule, once the origin and all log replicas have restarted | Why not |
| --- | --- |
| Wait for an operator. | The only sound one. Each restart of a small fleet, or of a fleet in one data centre, would end in an outage of all misses, with caches that may be empty. |
| Wait for the holders in the config file and the placement map. | It misses a gateway, and any node that joined after the snapshot. It still stops all misses if one listed machine does not return, which is usual after a power loss. |
| Wait for a fixed time, or raise the budget slowly. | A pause can be longer. It moves the overrun, and delays every cold start. |
| Detect the restore by the inode and change time of a file. | A volume snapshot keeps both. A copy that moves a fleet changes both, and would stop its misses. |
| Confirm a lowering only once PostgreSQL has it. | The record follows within 50 ms if the database is up, and the second history restores the database too. |

The second history rolls back the origin's disk and all of the log's, which the [assumptions](../../docs/concepts/guarantees.md#assumptions) exclude for every promise. A restore of less is refused or caught up, and the documented one asks for the budget.

### An independent review

A second model checked the argument, and agrees. It needs no PostgreSQL and no timing: the two histories give the restarted processes the same bytes and the same messages. Three more rules fail on it:

| Rule | Why not |
| --- | --- |
| Holders enforce the lower budget themselves. | The paused holder sends no reads anyway. The restored processes send them. |
| Wait for an operator only if the budget was ever lowered. | The snapshot precedes the first lowering. |
| Only a clean shutdown's mark allows a start without an operator. | A snapshot of a stopped fleet has the mark, and a power loss lacks it. |

Only a counter outside every restored volume could decide it, which is a new service that each cold start would depend on. The known issue is therefore now an assumption of promise 1, and its test an ordinary one.
The review found one gap in the documented restore: `create-log` saved the budget last, so an interrupted run could leave a complete log and the backup's budget. It now saves the budget before it creates the log.

**A later review.** An independent model reviewer judged this a trade-off against availability, and no proof that a fix is impossible. Two rules were untried: keeping the budget low until the listed holders answer or an operator confirms it,
and confirming a lowering only once PostgreSQL has it. `TestRestoredOriginKeepsTheBudgetOfASilentHolder` is an expected failure.
The store now [recognizes a copy of its files](../defects/origin/create-log-trusted-silent-nodes.md), which could limit the first rule to restores by file. That was not built: it misses a volume's snapshot, and would stop the misses of a fleet that was only moved.

### The last two rules

**Confirming a lowering only once PostgreSQL has it** [is built](../defects/admission/lowering-confirmed-before-the-database.md). With PostgreSQL, a confirmed lowering now survives any restore that leaves the database alone.

**Waiting for the listed holders** would cover a listed holder that is paused, and stop all misses while any listed machine is down. That trade-off was not taken, because no list ends the fault. Holders keep the budget in memory, so let the second history restart the paused holder too. Every listed process then answers at once, with the restored budget.
Giving holders a disk only adds that disk to the snapshot.

That leaves no rule. In the second history without a survivor, no state in the system depends on the lowering: each process has the bytes of the first history and receives its messages, so it sends the same reads.
The lowering may be to 1, so a fleet that is right in the second history reads at most one key a second after every power loss. The brief requires that a cold fleet refills at its budget, and the first history is that fleet.
An operator's confirmation after each power loss is no way out: it is the statement of the budget that `create-log --budget` already asks of a restore, moved to every start that is none.
A silent holder ends the overrun when it connects.
