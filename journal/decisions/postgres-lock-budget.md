# Keeping reads within a share of PostgreSQL's lock table

**Problem.** The planner locks each partition that constants do not rule out, with all of its indexes. One lookup held about 8,000 locks, in a table of 6,400 entries that all sessions share.
But constants also let the planner prove a partial index's predicate, and it then reads rows that no permit covers.

## Shares

The catalogs give the lock table's size, and each member's parent, partition columns and index count.

- The read connections divide a quarter of the table. If the whole mapped table fits in a connection's share, nothing changes.
- Otherwise a lookup is pruned, and takes only as many keys as fit. Keys of one partition count once, if their partition columns are equal.
- A read that cannot be pruned, such as a page, runs alone among such reads. It is refused if it needs over half of the table, and the set-up says so.

A wrong guess: the locks of a lookup seemed to be the sum of its keys'. The planner prunes each level by all of the keys, so two keys of a sub-partitioned table locked four leaves. The bound is therefore a product over the levels.

| Option, none built | Why not |
| --- | --- |
| Several lookups in one transaction, each rolled back to a savepoint | The check of the catalogs relies on the query's locks, and a result has one snapshot. |
| Pages of one partition at a time | The role's grant does not cover partitions by name, and a hash partition cannot be selected through its parent. |
| Let the set-up raise `max_locks_per_transaction` | It needs a restart, and a standby with a lower value stops replaying. |

## Pruning without proofs

The clause is `column = ALL (NULL) OR column = ANY (keys)`, or one conjunction for each key if there are several partition columns.
Pruning drops the first alternative as a contradiction. A proof needs every alternative, and gets nothing from that one.

| First alternative, by the planner's rules; only the last was built | Verdict |
| --- | --- |
| None, but an array padded to over 100 elements, which proofs ignore | It cannot prune a hash of several columns. |
| `column IS NULL AND column IS NOT NULL` | It has an index path. The planner then costs a bitmap for each further alternative, even with bitmap scans off, and proves predicates from each alone. |
| `column = ALL (NULL)` | Chosen. No index supports `ALL`, so the search for a bitmap ends there. |

The clause first replaced the `UNION ALL` with a branch for each key, which repeats a lookup after a lock. A sub-partition was then locked for keys of another parent, so sub-partitioned tables keep those branches for that.

This relies on the planner's behaviour. `TestLookupReadsNoRowToPlanAPartialIndex` and `TestLockCountsBoundTheLocksOfEveryPartitionedShape` compare it with the server's counters, so run them on each new major version.
