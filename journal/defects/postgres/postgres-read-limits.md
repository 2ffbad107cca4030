# Gaps in the bounds of PostgreSQL's reads

A review of [bounded reads](../../decisions/bounded-reads.md) and [large rows](../../decisions/large-rows.md) compared their code with PostgreSQL's rules, and tried each difference on a real server.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 50 misses read 15,000 rows, and `warm` never ended. | `ATTACH PARTITION` accepts an index whose directions differ from its parent's. No index of that partition had the query's order, so the planner sorted the rows of a competing one. | The family is refused until each partition has a unique index in the key's order, or in its reverse. |
| One lookup read the whole table. | The server plans with one snapshot and runs with a later one. An old transaction that ended in between made an `indcheckxmin` index usable for the guard, but not for the planner. | For such an index, the statement before the read has the guard too. |
| Every miss of a family was refused. | SQL shows the raw `xmin` of a frozen row. After 2^31 transactions the guard took an old `indcheckxmin` index for a new one. | A negative age counts as old. |
| A family of over 831 columns failed each query. | Each field was in the result twice, and a query has at most 1,664 columns. | A separate statement in the same transaction describes the fields. |
| 91 of 100 misses of small values were refused beside misses of texts of 8,000,000 bytes. | The server sent each text of up to 8 MiB, although none over 1 MiB is served. | It keeps a text or `bytea` of over 1 MiB. |
| `warm` of 400 hash partitions with such rows read nothing in 20 s. | A timeout halved the page. The next page was empty, because it only found the overhead, and doubled it again. | A page grows only by the rows that it requested. |
| Under queued misses, `warm` of 64 hash partitions read nothing in 20 s beside an export. | The export took each permit as it was lent, and the scan needed 126 at once. | Start-time fair queuing between the two. |

## Other options

- An order for each partition would keep the first table working, but a query through the parent has one order.
- Taking turns by page would give the export 1 permit for each 126 of the scan.

## What remains

- A partition's index is checked with the catalogs. Between its `ATTACH` and the origin's next look at them, its misses can still read too many rows.
- Only text and `bytea` show their length without being read. A JSON value or array that is stored in under 8 MiB is still sent whole.

## What held

Keys of `varchar`, `char`, domains, enums and other collations, with and without partitions, read no more rows than their permits, on version 15, and on 18 with adverse planner settings on the database.
Values around 1, 4 and 8 MiB, over TLS and in streamed transactions, equalled SQL's or were refused for their size in 272 of 272 reads.

## A partition that changes between two checks of the catalogs

A lookup used the origin's last description of the table, so it could read many rows of a partition that was attached since, or had lost its ordered index.
6a854304 guards each lookup with a walk of `pg_inherits`. It passes its own mutants, but fails `TestLookupAvoidsAnIndexOnAPartOfTheKey` and `TestStatementsUseTheKeyIndex` on PostgreSQL 15.
The cause was not traced, and it was removed. A later guard in `mapping/read_statements.go` refuses such a lookup, and `TestLookupReadsNoRowOfAPartitionThatHasJustLostTheOrderOfTheKey` passes.
