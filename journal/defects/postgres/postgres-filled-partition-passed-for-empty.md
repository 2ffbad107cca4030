# An attached partition with rows passed for an empty one

- **Found by** an independent model tester of the fix for [partitions with defaults](postgres-partition-with-defaults.md), which widened it to a second order of the statements.
- **Symptom.** After `GRANT SELECT (ctid, ...)` and `ATTACH PARTITION` in one transaction, no gap followed, and `STRICT` reported an existing row as absent.
- **Cause.** The catalog query took the `pg_attribute` row of `ctid` for one that only the table's creation writes. A column grant rewrites it, together with the user columns' rows.
- **Fix.** It uses the `pg_depend` row from the table's row type to the table, for both the creating transaction and its command ID. No other query used the former row.
- **Test.** Two cases of `TestNewPartitionWithOnlyDefaultedColumnsIsNoGap` failed without it.
- **Cost.** Each of the two lookups reads another catalog's index, only when a table is described again.
