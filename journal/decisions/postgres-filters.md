# Row filters, partial indexes, second keys and generated columns

**Problem.** A trial on a shop's schema (Saleor's and Medusa's table shapes) could not map soft-deleted rows, a unique index `WHERE deleted_at IS NULL`, a slug, a nullable SKU,
a composite key beside another publication, or a generated column. The set-up refused each, mostly without SQL.

## Who evaluates a filter

| Option | Result |
| --- | --- |
| A row filter in the publication | Rejected without a trial. It is one filter for all families of a table, and PostgreSQL rejects updates unless the replica identity has its columns. |
| Any SQL, with each change an invalidation | Rejected without a trial. Each change would cost a read, and nothing shows that an expression depends on the row alone. |
| A small grammar, evaluated by the server for a query and by the origin for a change | Chosen. |

The parser moves each `NOT` inward, so that NULL can count as false. The origin's evaluation has a third result, for a text that the tuple does not show; that is an invalidation.
The filter is a result column, not a `WHERE` clause: a page would otherwise read any number of excluded rows for its permits.
One test gives 24 filters the same rows through queries and through the stream, and compares both with the server's result for the filter's own text.

A row family needs no old value of a filter's column. With a full unique index, the new row decides. With a partial one, a row whose old match is unknown invalidates its key.
That costs one miss for each soft delete. The alternative, `REPLICA IDENTITY FULL` for a nullable `deleted_at`, costs WAL on every update.

## Partial indexes

- **Reading the predicate.** `pg_get_expr` and `pg_get_indexdef` open the table, and the catalog query must wait for no lock. The origin parses the `pg_node_tree` instead, and supports a few node types.
- **Keeping the budget.** The planner may prefer an index with all rows, and then reads every deleted row of a key. A clause `failure AND p OR p` follows from the predicate `p`, so the planner drops it
  for the partial index, and any other plan fails at its first row. `failure` is also costly, so the planner avoids those plans.
- **What failed.** The first clause covered the whole predicate, and reads failed for `count IN (1, 2)`: the planner proves one disjunction from another only operand by operand. Each conjunct now has
  its own clause. At `random_page_cost = 1000`, the planner still chose the other index and reads failed, so the read connections set two costs to their defaults.
- **Two wrong answers, before any release.** A row outside the index invalidates its key without the lock of the row inside. Its record could stand for a large transaction that it had overtaken,
  and that a query had not seen: a miss gave the replaced state the new version, and a `DEL` that found no row left a tombstone for one that existed. Lists had a rule for the first case. It now holds for every
  plain invalidation, and for deletes. Reading the code found both. 23,000 random transactions of five concurrent writers on three shared keys, on PostgreSQL 15 and 18, found neither.

`BenchmarkReads`, 100,000 rows, PostgreSQL 18, one run of 100 queries on four cores of a loaded AMD EPYC:

| Table | 64 keys | A page of 4,000 rows |
| --- | --- | --- |
| Plain | 2.0 ms | 4.3 ms |
| With a filter | 1.8 ms | 4.6 ms |
| With a filter and a partial index | 1.6 ms | 5.2 ms |

The differences for 64 keys are within the noise.

On the shop's schema, a fully warmed region showed 92%, because the key count was the table's row count. It now takes a partial index's rows, and the statistics' share of NULL keys and count of lists.

## Replica identity

One function lists the columns whose old values a family needs. The set-up, the origin's check and the check of each decoded change use only that.

An update of 20,000 product rows of 350 bytes, in an indexed column, wrote 776 bytes of WAL a row under the default identity, 776 with an index on `(id, slug)`, and 1,113 under `FULL` (PostgreSQL 18, one run each).

An [earlier audit](postgres-audit.md) found that `FULL` makes later migrations reject the application's updates. So the set-up prints it, and `--apply` does not run it. The same holds for any identity beside another publication.
A native subscriber of another publication, with a row filter, applied updates and deletes after each kind of printed change (PostgreSQL 18, one trial). No other kind of subscriber was tried.
A map from primary key to second key at the origin would avoid `FULL` for a nullable key, but would need every row of the table; it was not tried.

## Generated columns

PostgreSQL 15 to 17 do not decode them, so a change is an invalidation there. Evaluating their expressions at the origin was rejected without a trial: it would have to match the server's overflow and rounding.
