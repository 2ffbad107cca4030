# Keeping PostgreSQL's reads within the permits

## Problem

The budget counted the rows that a query returned, and PostgreSQL read more. An export of 10,000 rows in 64 hash partitions fetched 173,665 rows in 10.7 s at a budget of 1,000.
[Earlier fixes](../defects/postgres/postgres-lookup-scans.md) had each treated one plan. A test of 16 table shapes against `pg_stat_user_tables` and `pg_stat_user_indexes` then showed how wide the kind was in 774188c.
Each table has 300 rows, and the budget is 1,000.

| Operation | Shape | Rows read | Permits | Cause, from the code and the planner's rules |
| --- | --- | --- | --- | --- |
| `warm` | 64 hash partitions | 922 and 1,723 | about 320 | A merge reads one row of each partition for each page. |
| `warm` | Range partitions in key order | 380 and 386 | about 305 | No merge. The planner reads an end of each partition to estimate `id > $1`. |
| `warm` | An index of mixed directions | 586 and 622 | about 320 | A merge of one range for each direction, and equalities that admit other indexes. |
| Misses, version 15 | Four key columns, with indexes on some | 3,366 | 300 | The planner drops a column that equals a constant from `ORDER BY`. |
| Misses, version 15 | One key column, with a partial covering index | 834 | 300 | That lookup had no order at all. |
| `export`, `export --standby` | All | 15,162 to 21,316, and 41,482 to 57,660 | about 4,500 and 11,900 | All of these. |

## Decision

No read depends on an estimate, and the one excess that remains is paid for in advance.

1. **One possible plan.** Each read is ordered by every column of the key's index, and the connection disables sorts, sequential and bitmap scans, and parallel workers.
2. **Hidden equalities.** A condition with equalities is `flag OR condition` on a `UNION ALL` whose first branch has a false flag, and whose second is empty. The planner derives its equivalences before it
   simplifies that for the branch. So the order keeps all columns, while the equalities are still index conditions, and still prune partitions. It works alike on 15 to 18.
3. **Hidden bounds.** A page's last key is `(SELECT $1)`, which the planner cannot look up in an index.
4. **A guard in the `LIMIT`.** It raises an error unless the key's index is valid and usable, so a query that races a dropped index, or meets `indcheckxmin`, reads no row instead of the table.
   It also walks the indexes that are attached to that one, because PostgreSQL attaches an index of any directions.
5. **Overhead.** Before each page, `EXPLAIN` gives its plan. A `Merge Append` of N inputs reads N − 1 rows ahead, and the page takes those permits too. A plan with a sort is refused, and the page's guard fails if the partitions have changed since.

A page waits for 8 times its overhead, so that it wastes at most an eighth. Permits that wait are lost to misses, so past a tenth of the budget it waits for only twice its overhead, and never for over half of the budget.
A budget below twice the number of merged partitions is an error that names the budget needed. Cursors and exports keep their formats, because pages keep their order.

### A guard that is later than its planner

An independent test ran lookups beside a loop of `ATTACH`, `DETACH`, `DROP INDEX` and `REINDEX`. In 3 of 26 runs, on versions 15 and 18, one key read 100 rows.
`DETACH CONCURRENTLY` waits only for sessions that have locked the direct parent. A lookup that had its snapshot, but had not yet locked a sub-partitioned parent, planned the partition, and its guard then saw it detached.
The first guess, a lookup of several keys, did not reproduce it: that one prunes again when it executes.

The description, which precedes the planner, now has the guard for every partitioned table. A partition that is attached after it, and detached before the execution, passes both guards, and leaves no trace in the catalogs.
With 64 hash partitions, in two alternating runs on three cores of a busy machine, the second guard took one key from 2.0 and 2.6 ms to 2.7 and 3.4 ms, and made no visible difference to 64 keys or a page.

Once the planner has locked a partition, no `DETACH` or `ATTACH` of it can finish. So the only bad plan is one with a table that is no partition at the execution, and that table's rows can say so themselves.
A read of a sub-partitioned table therefore has a third guard, as its first filter: a row whose `tableoid` is not in the tree raises the error. It reads one row, which its permit covers, instead of 100 in the test.
The filter must run before the key's equalities, which reject most rows. PostgreSQL sorts filters by cost, and `= ANY` of one element costs half an operator, so any comparison would be too late.
A subscript into a `jsonb` object costs nothing, and is a binary search. Pages had the same hole, and have the same guard. Other partitioned tables lack it, and their `LIMIT` fails once they have a sub-partition, until the next description.

| Option, none built | Why not |
| --- | --- |
| Lock each sub-partitioned parent first. `pg_get_partition_constraintdef` does that without a grant. | Every miss would wait for any locked parent. |
| Lock only the key's parents, by planning the query twice | The key can move to a default partition in between. |
| Look for a lock on a table outside the tree, in `pg_locks` | Each query would take all of the lock manager's locks. |
| Prune again at the execution | The planner removes an `Append` of one input, and its pruning with it. |
| `REPEATABLE READ` | The planner sees an attached partition whatever its snapshot, and the guard would not. |

## Other options

| Option | Why not |
| --- | --- |
| Scan each leaf partition by its own name. Not built. | It has no overhead, but a grant on a partitioned table does not cover its partitions. Each new partition would stop `warm` for a role with the documented grants. A hash partition cannot be selected through its parent. |
| Charge afterwards, from `pg_stat_get_xact_tuples_fetched`. Not built. | The second in which the query ran is already over the budget, and a query that times out, which is the worst one, reports nothing. |
| Charge for every partition, from the catalogs. Not built. | Range partitions in key order need no merge, and would have lost their scans at low budgets. |
| Check the indexes only of partitions that the origin does not know (6a854304). | A partition that is detached, reindexed and attached again keeps its OID. The up to 3 extra rows that tests counted with it were those of `pg_inherits`, not of the table. |
| Closed ranges instead of equalities. | Tried earlier: before version 17, one absent key read 769 index pages instead of 3. |
| Read the key's successor with `>=`, and compare outside. Not built. | Pruning needs equalities, which would filter the successors out again. |
| Count the overhead before taking the origin's own permits. | Built first. It needed an all-or-nothing path in the gate, and left a longer time for the partitions to change. |

One wrong guess: `FROM table WHERE false`, which describes the result's columns, seemed free. On version 18 the query then waited for a locked partition that it did not need. `FROM ONLY` does not.

A lookup of one key of several columns now passes constants, so it locks only its own partition. That had been rejected, because it let the planner choose another index.

## Cost

`go test ./internal/connector/postgres -run '^$' -bench Reads`, version 18, 100,000 rows, three alternating runs on four cores of a busy machine. Times are in ms, and include the check of the catalogs.
They also include the [size checks](large-rows.md), which were not measured apart.

| Table | Query | 774188c | Now |
| --- | --- | --- | --- |
| Plain | 1 key | 0.65 to 0.84 | 0.88 to 1.02 |
| Plain | 64 keys | 0.75 to 0.84 | 1.04 to 1.12 |
| Plain | A page of 4,000 | 1.7 to 2.2 | 3.0 to 4.0 |
| Two key columns | 64 keys | 1.03 to 1.10 | 1.07 to 1.33 |
| 64 hash partitions | 1 key | 0.91 to 1.10 | 1.17 to 1.31 |
| 64 hash partitions | 64 keys | 1.7 to 2.3 | 1.8 to 3.4 |
| 64 hash partitions | A page of 4,000 | 5.7 to 6.7 | 5.6 to 8.3 |

The walk of the attached indexes was added later. With 64 hash partitions, in three alternating runs on three cores of a busy machine, one key took 3.0 to 4.1 ms with it and 3.1 to 3.9 without, and 64 keys 6.5 to 8.3 against 6.1 to 7.6.

Exports on real processes, one run each. At a budget of 40,000 the default of 20,000 rows/s limits them.

| Partitions | Budget | Rows | Rows read | Time |
| --- | --- | --- | --- | --- |
| 64, in 774188c | 1,000 | 10,000 | 173,665 | 10.7 s |
| 64 | 1,000 | 10,000 | 19,907 | 23.7 s |
| None | 40,000 | 400,000 | 400,000 | 22.5 s |
| 64 | 40,000 | 400,000 | 412,789 | 21.5 s |
| 1,000 | 40,000 | 400,000 | 533,421 | 25.7 s |

## What is not counted

- Index entries of dead rows. PostgreSQL counts them in `idx_tup_read`, not as rows, and no query can bound them. Charging them would let one unvacuumed table stop all misses.
- Writes take no permit, and keep the planner settings of an ordinary session, which their triggers need.

Steps 2 and 5 rely on the planner's behaviour, not on its documentation. `TestReadsOfEveryTableShapeStayWithinTheirPermits` checks each statement against the server's counters, so run it on each new major version.
