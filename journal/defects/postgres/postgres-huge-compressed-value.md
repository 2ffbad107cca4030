# A huge compressed value times out its query

The bug is open, and `TestQueryLeavesALargeCompressedJSONValueInTheServer` is its expected failure. The work on [large rows](../../decisions/large-rows.md) left it as a known limit.

A query leaves a value in the server if it is too large. Only text and `bytea` show their length without being read, and for other types `pg_column_size` gives the compressed size.

**Attempt.** `pg_column_size(ROW(value))` gives the raw size of any type without printing it, but decompresses and copies it. On PostgreSQL 18, on a busy machine:

| Value | Stored | That expression | Decompression alone | Printing |
| --- | --- | --- | --- | --- |
| `jsonb` of 250 MB | 2.9 MB | 0.8 s | 0.5 s | 1.4 s |
| `text[]` of 600 MB | 6.9 MB | 1.8 s | 1.1 s | 7.6 s |

That would pass the test, but the query's timeout is 1.5 s, so it only moves the limit, and each large value that fits would be decompressed twice. It was not kept.
A function that reads the raw size from the TOAST pointer needs `LANGUAGE internal`, and so a superuser. The raw size would not bound a `jsonb` either, whose 81 kB can print as 1 GiB.
A second query for each compressed value would protect the other keys, but would take a second permit for ordinary documents.
