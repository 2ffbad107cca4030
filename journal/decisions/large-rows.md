# Rows of any size in bounded memory

## Problem

A review noticed that pgconn buffers each protocol message whole, before any of the origin's limits applies. `TestOriginMemoryIsIndependentOfRowSize` with `-large-row-bytes 900000000` confirmed it, and found more.

| Event | Growth of the origin's peak memory in 774188c | Now |
| --- | --- | --- |
| Another application's logical message | 866 MiB | 3 MiB |
| Then a change of a row | 2,588 MiB | 7 MiB |
| A miss of that value | It timed out, with the rest of its query. | 7 MiB, and the refusal names the limit. |
| `warm` | It repeated a statement timeout until the test gave up after 90 s. | 7 MiB |
| `export` | Not reached | 8 MiB |

## Decision

`messageLimiter` sits between each connection's TLS and pgconn, and rewrites a message of over 8 MiB as it arrives. It keeps columns until the message has 8 MiB, and then only those of up to 2 KiB, which includes every key.
So a message takes at most about 15 MiB, for 1,600 columns in an old and a new row.

- A skipped column of a change makes a plain invalidation of the families that map it. The row's other families get their values.
- A row whose key column is skipped is ignored, because no client can name it. The padding of `char(n)` can hide a short key, so a column that has only spaces after its first 2 KiB [keeps those](../defects/postgres/postgres-padded-key.md).
- A skipped column of a query's result makes the value too large. 8 MiB allows for texts that are longer than their values, such as `bytea` in hexadecimal.
- A logical message loses its prefix and content, and an error or notice keeps 2 KiB of each field.
- Results without a column of a user's table pass whole, because the description of a table with thousands of partitions can be larger.

That bounds memory, but the server still takes seconds to read and send such a value, which fails the other keys of the query. So a query also replaces a value that is stored with over 8 MiB by a flag.
`octet_length` gives the size of text and `bytea` without reading them. For other types `pg_column_size` gives only the compressed size, so the limiter is still needed for results.

## Other options

| Option | Why not |
| --- | --- |
| `MaxProtocolMessageBodyLen`, and a gap. Not built. | One row, or any application's message, would discard every family. |
| Column lists in the publication. Not built. | They do not cover mapped columns or messages, and each change of a mapping would alter the publication. |
| A substitute of 1 MiB + 1 in the query instead of a flag. | Built first. It needed a literal of each type, so an array of 900 MB still timed out and failed an export. |

## Cost

The limiter adds 24 ns to each message (`-bench MessageLimiter`: 34 to 38 ns against 12 to 13). [Bounded reads](bounded-reads.md#cost) has the queries' times.

The server still decodes and sends a large change, and later commits wait behind it. A value of another type than text or `bytea` that compresses to under 8 MiB, and takes over 1.5 s to print, still fails its query.
