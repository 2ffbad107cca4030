# Shards together exceeded the lock table

- **Found by** a model tester: with 8 shards and 790 partitions, `warm` held 22,148 locks of a nominal 6,400.
- **Cause.** Each shard ran one read of many partitions at a time, and let it take half of the table.
- **Fix.** The shards of a database take an advisory lock for such a read: shared if it fits in a shard's part of that half, and otherwise exclusive. The server ends an idle holder's session after 10 s.
- **Rejected, not built.** Dividing the half by the shards would refuse `warm` for tables that work today.
- **Test.** `TestShardsShareHalfOfTheLockTable`.
- **Cost.** With several shards: one connection for each, and two round trips for each such read. Exclusive ones run one at a time, and a paused origin can delay the others' for 10 s.
- **Open.** Advisory locks belong to a database, so fleets or shards in different databases of one server do not share.
