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

**Tests.** `TestNodeKeepsALoweredBudgetThroughTwoRestores`, `TestRestoreOfAnEarlierLogKeepsALoweredBudget`, `TestCreateLogRaisesTheBudget` and `TestDatabaseKeepsTheBudget`.
On real processes, `TestRestoreOfEveryDirectoryKeepsALoweredBudget` leaves only a node, a gateway, an admission server or the database, and then raises the budget.

**Cost.** Two small messages for each connection to the origin, one for each holder at each change, and one short connection to PostgreSQL at each change.
A node's credentials can now lower the budget. A wrong clock errs low: the operator repeats the raise.

**Limits.** A holder that is paused or cut off has no effect until it connects. By the timeouts, that can be half a second too late for a sole holder whose dial to a silent host was pending.
If nothing survives, only the operator knows, so the restore procedure goes through `create-log --budget`.
