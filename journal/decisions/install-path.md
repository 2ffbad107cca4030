# The install path, and a transfer chunk as a fill

## Problem

Five sources write to the store: records, fetch replies, write acknowledgements, transfer chunks and snapshots.
The starting design gave bulk data its own rule: hidden until the log has been replayed over it.

## Bulk transfer

| Option | Consequence |
| --- | --- |
| Copy the partition, then replay from the copy's offset | Nothing is visible until the whole partition has arrived, so hottest-first gains nothing. A transfer that is slower than the log's retention never ends. |
| Subscribe first, buffer the records, replay after the copy | The buffer grows with the transfer time. |
| Subscribe first, and fence each chunk like a fill (chosen) | The chunk requires `as_of` at the floor when it was requested, and a small table holds the versions learned until it arrives. Entries are visible at once. Memory is one round trip of writes. The cursor is a key hash, so any donor can continue. |

Only snapshots still need hiding, and only at start-up, when no proof has been published yet. That removes a race
from the hit path: a partition never goes from visible to hidden while a reader holds its proof.

## No offsets in the store

Two offsets per entry would cost up to 16 bytes. The store keeps only covered entries, and a reply reports the
partition's applied index as `as_of` and its floor as `written_at`. For an entry that is ahead of the log, this
gives `as_of < written_at`, which I2's wording excludes. It is safe, and at least as strict: the true `as_of` is no
lower and the true `written_at` no higher, and receivers use the first only to reject and the second only to raise
their floor. The cost is a short wait when a floor is ahead of a peer's applied index, so lookups park for up to
50 ms.

## A gap discards entries

I7 makes entries unproven after a gap. Revalidating one costs the same message, or the same origin read, as
fetching it again, so the only use of keeping it is a marked-stale reply when there is no peer and no budget.
That did not justify a second class of entry in the store and in snapshots. A gap drops the partition, and the
cold-start path refills it.

## Holding an invalidation

A constantly written key with plain invalidations would have every fill rejected. The starting design pauses the
log for up to 250 ms. Pausing the subscription would delay every key of the node, so only that key's
invalidation is held, and only its partition's proof waits.

Wrong first version, found in review before it ran: after the fill was stored, the remaining waiters were checked
against the store, which reports its entries as current through the applied index. That index was already past
the held invalidation, so a `STRICT` read would have accepted the old version. The hold is now released before
that check (`TestHeldInvalidationIsNotHiddenFromStrictRead`).

## Other mistakes

- After a gap, the first version followed the partition again from the trim point. The trim point moves, so the
  node could meet a second gap, and it would replay a whole retention period for nothing. It now waits for a new head.
- A hot copy was lost at its first refresh that brought a new version: installing the version removed the copy,
  and hits on the copy had not been counted as reads. A refresh now always stores its result.
