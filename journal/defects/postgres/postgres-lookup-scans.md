# Misses and scan pages read whole tables

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** 10,000 misses of a composite key read over 18M rows of a partitioned table. With a unique index that has another collation, `text_pattern_ops`, `NULLS FIRST` or mixed directions, each page of a scan sorted the table.
- **Cause.** A composite lookup was a join, and every statement compared in the column's own order.
- **Fix.** The catalog query describes how the key's index compares each column, and lookups, pages and writes compare in the same way. A composite lookup is one probe for each key. Read connections disable sequential and bitmap scans.
- **Rejected.** Refusing such indexes in the set-up would have stopped working fleets. One probe for each key would make a single-column miss plan and lock every partition. Merging only the keys, and then probing for their rows, read each row twice.
- **Regression.** The first form named the column's own collation too, which needs `USAGE` on its schema. An independent model tester of this fix found that. It is now implicit, and the set-up grants the schemas of the remaining names.
- **A secondary index.** The same tester showed 10,000 rows for each miss through an index on a skewed prefix of the key. The probe is now ordered by the key's first and last columns, which an index without both cannot serve without a sort. Ordering by the last alone made PostgreSQL 18 choose an index on that column.
- **Test.** TestLookupAvoidsAnIndexOnAPartOfTheKey. TestOnlyACollationOfTheIndexNeedsItsSchema. TestStatementsUseTheKeyIndex counts the rows that the server reads for 11 kinds of index. TestRenamedCollationOfTheKeyIndexIsFollowed.
- **Cost.** A page of an index with mixed operators merges up to one range for each column. A write keeps the planner settings of an ordinary session.

A model developer later found two more cases, while comparing plans.

| Symptom | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| An export of 50,000 rows with a `char(6)` key read 767,000. | The sort key's cast removed the column's modifier, so it matched no index. `timestamp(0)` had the same fault. | A sort key has no cast to the column's own type. | `TestKeyOfFixedLengthNeedsNoSort` |
| 100 misses of a key of three columns read 5,050 rows. | An index on the first and last columns has the probe's order too. | From PostgreSQL 17, the probe is ordered by every column. | `TestLookupAvoidsAnIndexOnTheFirstAndLastKeyColumns` |

The second test is an expected failure before PostgreSQL 17. There an inner column can be ordered only as a range, with which one absent key read 769 pages instead of 3. A row comparison did not end that scan.

[Bounded reads](../../decisions/bounded-reads.md) later replaced these probes, and fixed that case too.

`TestRenamedCollationOfTheKeyIndexIsFollowed` once timed out on a busy machine. A table's stamp printed its collations through `regcollation`, which reads the latest catalogs, while its description used the snapshot.
A rename that committed during the query thus paired the new stamp with the old name, which was then never refreshed. The stamp now has the versions of those catalog rows.
`TestStampOfACollationIsFromTheSnapshot` forces that order, and failed before. The timeout's log did not show its cause, so that this was it is an inference.
