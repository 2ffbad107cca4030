# Snapshots that append their changes

## Problem

A snapshot is useful only while its offset is in the log, so a node wrote one every quarter of the retention. At 15M entries
that is 1.8 GB at 64 MiB/s, or 28 s. With the reference retention of 120 s the node would write all the time, although only 1,150 writes a
second reach it. Start-up and exports grew in proportion to the size and were acceptable, so this was the worst gap.

| Option | Consequence |
| --- | --- |
| Write less often | After a restart of every region, the snapshots are behind the trim point, and the origin needs 14 hours. |
| Append the log's records | Simple, and valid for any snapshot. But a value that came from a fill is lost, so a fleet with plain invalidations would restore little. |
| Rewrite the file of changes in each round | No append, but by calculation only 14 times fewer bytes. |
| Append every install (chosen) | 0.8 MB per 5 s round instead of 1.8 GB, at 1,150 writes/s. |

## Why it is safe

The change file is a redo log of `install`. Its frames continue the checksum chain of the snapshot's header, and each names the index through which the partition was complete.

- A version that was *not* stored is recorded as an invalidation. The snapshot may hold an older version that was evicted since. With that rule
  removed, 4 of 400 simulation seeds fail.
- Recording records on arrival would have been wrong with held invalidations: the fill's older value would follow its invalidation in the file. Recording at the install, with the
  index that excludes held records, needs no special case.
- A torn or damaged frame ends the file. That makes the snapshot older, never wrong.

I expected that loading an entry with a later offset than its own could answer a fill with a replaced version, and wrote a test and a mutant. The mutant survived: loaded entries have no age, so they answer nothing.
The loader still uses the true offsets, and the test was removed because it could not fail.

## Limits

A partition is rewritten when its changes pass a quarter of its size, when its buffer overflows, as in a long replay, or when the store has evicted 1/32 of its entries. Evictions are not
recorded, and a restore would otherwise displace entries at random. So a node that evicts steadily writes as much as before.

## Start-up and exports

`go run ./bench snapshot`, medians of three runs on one core:

| Entries | Export | Start to warm |
| --- | ---: | ---: |
| 1.5M | 0.68 s | 0.53 s |
| 15M | 4.8 s | 5.2 s |

One node's share of 667M items (31 of 4,096 partitions, 1.8 GB) is exported in 4.7 s on one core, so a large fleet can generate its export where it is needed.
