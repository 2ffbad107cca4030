# Origin replicas in front of PostgreSQL

## Problem

A successor must prove cached entries fresh within 1.9 s of the last proof, of which the election takes about 0.7 s. It must also keep the budget at the database
while its predecessor may still run. A new session is about 50 round trips: preparing one took 3.1 to 3.4 s at 60 ms from the server. A reopened slot rereads the WAL
from its `restart_lsn`, which took 0.7 s for 51 MB and 8.4 s for 1 GB.

## The prepared session

An inactive replica opens every connection and a stream on its own slot, and the same objects become the session.

| Option for the stream | Verdict |
| --- | --- |
| Decode it, and queue transactions | Not built. Decoding binds rows to the families' definitions, which only the active replica tracks. |
| Stop reading when a buffer is full | Not built. One open streamed transaction would hold back every marker, and the slot. |
| Buffer raw messages, and drop whole transactions on overflow | Built. The replica is unready until the cursor has passed a dropped one. It keeps each `Relation` message, which pgoutput does not repeat. |

A stream is valid only for the generations that existed when it started, because some releases go on omitting a table that they saw outside the publication.

Readiness first meant "the stream has reached the log's anchor". That holds for a replica that is as far behind as the active one, and for any replica during a stall of the server.
It now commits markers of its own. The active replica counts only its contact with the server, and not its lag: a buffering replica always looks faster than one that applies,
so under overload they would trade places and repeat the work.

Time after the pause of the active replica, with the successor at 60 ms from PostgreSQL and the log on loopback, idle, in one process, three runs each:

| Until | `standby_ack` | `fenced` | `standby_ack`, with the fence's steps in series |
| --- | --- | --- | --- |
| Activation | 0.46-0.50 s | 0.47-0.51 s | 0.46-0.62 s |
| First marker | 0.87-0.92 s | 0.79-0.85 s | 0.86-1.09 s |
| First acknowledged write | 1.36-1.43 s | 1.21-1.35 s | 1.54-1.90 s |
| First miss | 2.13-2.21 s | 2.02-2.21 s | 2.33-2.53 s |

No read of a cached key was refused after the first marker. The floor from activation to that marker is three round trips: label, catalogs, marker. The rest is the wait for
the stream's next message and a running probe, and under `standby_ack` the login that checks the URL. TLS and SCRAM add three or more round trips to that login.

## Slots

Since every slot confirms only the log's cursor, any slot can continue the history. That was not in the design, and it removed most cases:

- A replica copies a slot with `pg_copy_logical_replication_slot`. Creating one waits for open transactions, and it then starts past the cursor.
- Dropping a lagging slot costs little, so 30 s is enough. The statement requires the caller's own slot to be ahead, so two origins cannot drop each other's.
- A promoted standby needs one slot, and not each replica's.

The first design put a cursor in each Raft entry. It needed cuts at transaction boundaries, a two-phase discard, and a rule for a torn transaction that overtakes the backlog.
Atomic commits in the log made all three unnecessary.

## The fence

The epoch did not fit in `application_name`: the writer's name has up to 60 of its 63 bytes. It is an advisory lock instead, so earlier releases' backends count as epoch 0, and
the set-up needs no new grant. The key includes a tag of the log, because a new log starts again at epoch 1.

## A crash of the primary

A synchronized slot did not keep the caches. Markers commit without waiting for a standby, so the cursor's anchor could be past the end of the standby's WAL.
`synchronized_standby_slots` prevents that, but only from PostgreSQL 17, and a withdrawal cannot lift it. The origin now waits before each save until the promotable standbys have the anchor.
Proofs wait for a later position there anyway. It does so only while a standby has a slot, and for at most a minute, since the slot keeps WAL meanwhile.

Treating such commits as invisible would not have blocked the applier. It was not built, because invisible commits spill to disk one by one, which relies on there being few.

## What failed

| Found by | Fault | Fix |
| --- | --- | --- |
| The simulation, with failovers as the only faults | A cut-off origin lost its session to the fence, reconnected within its lease, and reported a gap. The log dropped that, but with PostgreSQL it could have replaced a slot. | A session follows a failed one only after a new confirmation. |
| The model, with two shards of three replicas | `reload` failed: each replica tried a replication login at once, beyond the default `max_wal_senders`. | A reload tries none. |
| An existing test | The label of tag 0 had the same key as a writer's commit lock. | The tag has a fixed bit. |
| An existing test | The connection that asked a standby for its slots blocked its shutdown in the mode `smart`. | Each poll has its own. |
| Reading | A takeover's first writes had the role's settings from when the replica had connected. | It renews that connection every 3 s. |
| Reading | A new fleet's first no-op records made its first start a gap. Ignoring all leading no-ops would have been wrong: a deposed origin can have served a generation that the log lacks. | They are ignored only while the log has no state, before which no query runs. |
| An independent reading, then PostgreSQL 15.4 | A replica compared only the readable families with those at its stream's start. One that missed a change of the publication, its recovery and the next gap kept its stream, and took over during a recovery that asks for no new one. That stream omitted the table, so a `STRICT` read returned a replaced row in 3 of 3 runs. | Each gap replaces the prepared session too, by the state's `DiscardIndex`. |
| A log line of an idle fleet | An inactive replica read the state and its digest on either side of a commit, took that for an earlier release's state, and closed its prepared session. | It reads both from one snapshot. |

300 seeds of `simulate --database --origin-replicas` and 30 schedules of the model passed. The schedules had 118 recoveries without the active replica,
2.4 million checked reads and 6,898 acknowledged writes. With a budget of 1,000 and a flood of misses, the server's log had at most 975 keys in any second of five failovers.

An independent check at 123c5907 ran 155 failovers on real processes, 8 of them on PostgreSQL 15 and the rest on 18, with writes through Lodestar and in SQL. A trigger recorded each write's order and its backend's epoch.
No write was lost, repeated or applied after a successor's, no read was stale, no version fell, and no unchanged family had a gap. With a budget of 300, the server's log had at most 300 keys in any second,
and its total equalled the table's statistics. The faults included streamed transactions, DDL that one replica had seen, an overflowed buffer, and dropped or invalidated slots.

**Planned handovers missed their target on a busy machine.** At 60 ms between regions and a load average of 90 to 130 on 32 cores, 6 of 23 had refused or unknown writes, 26 in all; beside a second fleet, 8 of 14 did.
A promotion took 0.29 to 0.53 s until the successor was ready, which leaves a held write little of its deadline. The trigger also slept 50 ms in 1% of the writes. This was not repeated on an idle machine.

## Not covered

- If the active replica and the primary fail together, no replica is ready, and the takeover waits 10 s.
- A transaction above the buffer's size does the same while it lasts. Spilling the buffer to disk would remove that.
- Under `failover = "fenced"` the origin does not wait for standbys, so a crash keeps the caches only with `synchronized_standby_slots`.

## Logins of an idle fleet

An inactive replica replaced its write connection every 3 s, so that a takeover has the role's current settings without a login. It now does so only when `pg_db_role_setting` or the time of the last reload has changed,
or a login trigger exists. Its unused connection has no plans that could age. Replacing it at the takeover instead would put a distant login before the first write.

| `failover` | Origin replicas | Sessions a second before | After |
| --- | --- | --- | --- |
| `"fenced"` | 1 | 0 | 0 |
| `"fenced"` | 3 | 0.6 | 0 |
| `"standby_ack"` | 1 or 3 | 52, 53 | 60, 60 |

Each is one run of 20 s on a busy machine, by `pg_stat_database`. The last row is one login for each marker, and the change does not affect the rate of markers. A proof could share an earlier login only if it also carried that login's age,
through the log to the nodes, and `STRICT` reads could share none. That was not built.
