# Conditional writes

A trial with a shop's schema could not build a checkout: `SET ... IFEQ` and `If-Match` were errors, and `GET` followed by `SET` oversells.

## Where to compare

| Option | Result |
| --- | --- |
| At the cache node | Its value can be 2 s old. Rejected unbuilt. |
| In the `WHERE` of one `UPDATE` | One round trip, but the condition is about the bytes of a read, and the origin builds those in Go: JSON objects, arrays, RFC 3339 times, `bytea`. SQL would need a second implementation of each. Rejected unbuilt. |
| Lock the row, read it, compare in the origin, write | Chosen. One function evaluates conditions for both origins. It costs a further round trip, so writes that a reading of their key has already failed skip the server. |

The expected value travels as its SHA-256. So no frame limit, queue bound or memory account had to allow for a second value of 1 MiB.

## `If-Match` on PostgreSQL

A tag has a version, which the database does not know. Comparing only the tag's hash would pass a value that SQL changed and changed back.
Comparing with the origin's store would miss the same for changes that are still undecoded. With the row locked, a marker makes the store exact, but costs about 10 ms of the write connection.
So the origin skips the marker if the row's `xmin` precedes the `xmin` of the last applied marker's snapshot. "Has ended in that snapshot" would be wrong, because a snapshot lists no subtransaction.

## A failed condition

It is an answer about the key, and writes no record. A former origin, or a former primary, could give it from outdated rows. The built-in origin therefore commits a no-op record if a whole group
fails, and replies once that is sequenced. On PostgreSQL it awaits a marker, which also flushes an asynchronous commit that the comparison may have seen.
The reply carries the key's version, which the node installs as an invalidation. Without that, the simulation found plain reads that returned the value which had just failed, so a retry loop could spin for 2 s.

## Upgrades

A field under `HasFieldsOf` is dropped for an older receiver, which would turn a conditional write into a plain one after any missed version check.
The condition is instead always encoded, last. An older decoder rejects the trailing bytes. The version check only gives the clear refusal.
