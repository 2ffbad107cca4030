# One table's row stops the stream of every family

Both bugs are open. An independent model tester found them.

| Symptom | Cause | Expected failure |
| --- | --- | --- |
| An open `ALTER TYPE` of a composite type refuses every family until its commit. | The WAL sender locks the type to print a value of it, in either format, also for an unmapped column. | `TestOpenAlterTypeDelaysNoOtherFamily` |
| One `jsonb` value with over 1 GiB of text discards every family. | The binary form of `jsonb` is its text, so both streams fail, and the origin abandons the history. | `TestRowWithNeitherFormatDiscardsNoOtherFamily` |

The origin's error for a silent stream now names the processes that block the WAL sender (`TestStatusNamesTheProcessThatBlocksTheStream`). That is no fix.

## Why the present set-up allows no fix

`pgoutput` prints every published column of every published row, in the order of the commits, and has no option to skip one. These options were reasoned through, not built:

| Option | Why not |
| --- | --- |
| `lock_timeout` on the stream | The next stream reaches the same row. |
| Start the next stream after the transaction | Its changes after that row are unknown, and so are their tables. Only a gap of all families is then right. |
| Remove the table from the publication | Decoding uses the publication as it was at the row. |
| Column lists | With `REPLICA IDENTITY FULL` they make the application's updates fail, and they block migrations of the listed columns. A mapped column would still be printed. |

## What could fix both

One more publication for each mapped table, which exists before the row does. A stream can then name all but that table's, at the cost of a gap of its families alone. It needs:

- the set-up to create them, and the origin to check each as it checks the present one;
- the table's identity, which the failing stream does not report, so possibly a search among the publications;
- a new stream, which [first reads the open transaction's WAL again](postgres-reconnect-beside-an-import.md);
- another guard for `ALTER TYPE ... DROP ATTRIBUTE`, of which only this lock may keep a commit that waits for a standby from being decoded early.
