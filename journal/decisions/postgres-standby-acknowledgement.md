# Promotable standbys acknowledge each marker

## Problem

The origin asked every other host of `url`, for each request, whether it had been promoted, and went on without a silent one. [Each fix](../defects/postgres/postgres-former-primary.md) of that
left a remainder, because a dead standby and a promoted, unreachable one look alike. Three wrong answers and two outages were open, with 515 lines of timers that told slow from silent.
With the acknowledgement disabled, `TestPatroni` shows the size of the hole: behind a paused Patroni, 8 acknowledged writes were lost and 118 reads were stale.

## Decision

A marker counts once every promotable standby has flushed it from this primary (87bf4cfd). A promotion ends the WAL receiver before the first commit, so the flush shows that the standby was
not promoted when the request began. Silence can only withhold that. The price is that a dead standby stops proofs until an operator withdraws it.

## Options

None of the rejected options was built. The first two were tried on PostgreSQL alone.

| Option | Why not |
| --- | --- |
| A majority, or a synchronous marker | Under `ANY 1 (a,b)`, `a` was promoted and committed alone, and the former primary's marker still committed through `b` in 13 ms. |
| A commit without a warning | Clearing `synchronous_standby_names` releases a waiting commit silently. |
| A physical slot's `restart_lsn` | It needs no privilege, but covers no standby without a slot, and `pg_replication_slot_advance` or `pg_receivewal` moves it too. |
| Asking each standby, for each marker | It identifies the server exactly, and covers cascades. But a standby behind a moving address has no address, and the outages of the origin's own link to a standby would stay: slow links, rejected logins, a blocked smart shutdown. |
| The WAL senders' `flush_lsn` on the primary | Chosen. It needs `pg_read_all_stats`. A sender with a database is logical, and one without a replay position is a backup or an archiver, whatever its name. |

## Which server is behind a sender

The reading of WAL senders, and the rules of this section and the next, were later [replaced](postgres-standby-identity.md) by asking each standby.

The primary shows only a slot or an `application_name`, and neither is an identity: the default is `walreceiver`, and a clone inherits `primary_slot_name`.

- A name has a count, and that many of its senders must flush. A sender raises the count only by flushing WAL from after the newest one appeared.
  Without that rule, the dead sender of a standby that reconnects without a slot would count as a second standby for good.
- A host of `url` says its own name, once for each new sender of that name. All hosts of the name are asked again, since binding each to one sender can swap two of them and hide a promotion.
- For a standby outside `url` the name is all there is. The guarantees state that as an assumption.
- The server reads slots and senders at different times, so an exiting sender can appear without its slot. A name is therefore taken from two listings, and a sender keeps its slot's name.

## Who is in the set

- **A new standby joins once it has caught up.** Joining at its first connection would refuse reads for the length of its catch-up, and until then it lacks acknowledged commits, like a backup.
  An idle slot that appeared while the origin was not listing joins too. One that appears in view does not, or `pg_basebackup --slot` and Patroni's advance slots would be outages.
- **A withdrawal ends at the standby's next connection.** An explicit second command is easy to forget, and forgetting it would be unsafe.
- **After a promotion the other members must attach to the successor,** because two may have been promoted. Resetting the set would have been simpler, and misses that case.
  The new primary does not know its former name, since Patroni removes the settings. Unless its host said it earlier, the last detached member is taken for it.
- **The former primary is no member** until it rejoins. Otherwise each switchover would need a command.

## What went wrong

- The documented switchover gives an existing standby a slot, which changed its name and left the old one missing. A new slot now replaces a detached member with its sender's `application_name`, [within limits](../defects/postgres/postgres-standby-left-the-set.md).
- The standby's name was parsed from `pg_stat_wal_receiver.conninfo`, on the guess that it always has libpq's expanded form. After a change of timeline it is `primary_conninfo` as written.
  Only the run under Patroni without slots showed that, as an outage.
- Several tests served from a primary after promoting its standby, as a way to make two histories. They now withdraw the standby or declare it unpromotable.

## Cost

PostgreSQL 18 with `fsync`, one asynchronous standby in `url` on loopback, and `lodestar up --regions 1`, all on four cores of a busy 32-core machine. The five cases ran in turn, three times.
Latency is of 150 single `SET`s, 15 ms apart. Throughput is `valkey-benchmark -c 256 -n 15000 -r 100000 SET`. Proof age is the mean of `lodestar_proof_age_seconds` over 4 idle seconds.

| Case | Median write, ms | 99th percentile, ms | Writes/s | Proof age, ms | Idle logins/s at the primary |
| --- | --- | --- | --- | --- | --- |
| 774188c, no standby | 8.2, 9.5, 9.5 | 19.0, 19.9, 19.6 | 5,927, 4,872, 4,427 | 100, 100, 99 | 20 |
| `standby_ack`, no standby | 10.6, 9.4, 8.7 | 20.7, 19.9, 18.3 | 4,484, 4,597, 4,596 | 97, 99, 98 | 20 |
| 774188c, one standby | 13.1, 12.5, 12.2 | 26.3, 24.1, 25.7 | 4,087, 4,240, 4,053 | 101, 99, 99 | 20 |
| `standby_ack`, one standby | 9.8, 9.5, 8.8 | 21.3, 18.5, 18.5 | 4,085, 4,105, 5,346 | 99, 101, 96 | 20 |
| `fenced`, one standby | 5.7, 8.7, 9.1 | 15.8, 17.9, 17.5 | 6,127, 4,677, 4,423 | 97, 96, 101 | 0.2 to 0.5 |

The acknowledgement is about 3 ms cheaper than the login to the standby that it replaces. The differences in throughput are within the noise. The fenced logins include the replacement of the
write connection after a write; `TestFencedFleetOpensNoSessionAndWaitsForNoStandby` counts none later. No distant standby was measured. It adds its round trip, and up to as much again or 16 ms for polling.

The real cost is availability: each promotable standby's outage refuses all reads until it is withdrawn. In `TestPatroni`, maintenance after a withdrawal refused no read, and no failover needed a command.

## Not solved

A restarted standby without the slot can still need a confirmation after `create-log`. That its address once acknowledged markers is no evidence, because an address can move to an abandoned history.
