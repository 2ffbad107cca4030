# Each promotable standby answers for itself

## Problem

The [acknowledgement](postgres-standby-acknowledgement.md) was read from the primary's WAL senders, which show only a slot, an `application_name` and a client address. Eight
[wrong inferences](../defects/postgres/postgres-standby-left-the-set.md) from those were patched, and five wrong answers and one outage remained, each with a test. A clone inherits both names,
and a WAL receiver shows nothing that identifies its sender, so no further rule could end the series.

## Decision

A promotable standby is a host of `url`. After each marker, the origin asks it in one statement for its system, its run, whether it is in recovery, and its receiver's timeline and flushed position.
`promotable_standbys`, the counts per name, the client addresses, the parsing of `conninfo`, the upstream check and the guess at the successor are deleted.

| Case | Why it is sound |
| --- | --- |
| Promotion | `FinishWalRecovery` stops the receiver before recovery ends, and commits follow both. A reply counts only up to a position that the primary had before the query was sent. Without that cap, a standby that outlived a restore would acknowledge future markers. |
| A cascade, or shared names | The reply is the server's own. |
| Two hosts of one server | Each answers. They count as one run, and are withdrawn together. |
| A pooler | Unsupported in `url`, but each reply carries its own identity, so it could only cause refusals. |
| A name that moves | The open connection stays with the former server. On a new one, a run that started while the former was known alive is refused. That time is stored when the primary's senders change, which a second standby causes. |
| Starting, or `hot_standby = off` | No reply, so no acknowledgement. |
| Smart shutdown | The postmaster waits only for ordinary backends, so the origin uses `replication=database`. That also avoids `max_connections`. |
| A primary that is promoted again | A host leaves only if its own run, or the server at its address, is the primary. An earlier timeline [was not enough](../defects/postgres/postgres-promotion-to-an-earlier-timeline.md). |
| Rewound or cloned again | The promoted history is gone, so the primary is the only one. |

## Standbys that the config lacks

The origin compares two numbers: the primary's senders, and the hosts that stream, less the standbys that cascade from those. It never matches one sender to one host.
If the hosts are too few, each new sender is awaited as that one connection, and stays missing after it ends.

| Option | Why not |
| --- | --- |
| Refuse reads while an unlisted standby is attached | Adding a standby would be an outage until the origin's restart. A durable record is needed anyway, because a promotion removes the sender. |
| Record every new sender until a host accounts for it | A host that restarts twice, or is promoted just after it attaches, would need a withdrawal. So a sender gets 1 s, and only if a host could be behind it. |
| Forgive a missing sender when one of its name returns, or after a promotion | Those are two of the five wrong answers. |
| Read the senders once their number matches, and ask no host | It keeps the origin's link off the request path, but a host that cascades from an unlisted standby gives the same number. |
| A slot on each standby as a durable identity | Base backups and `pg_rewind` omit slots, so it would tell a restart from a new server. But Patroni drops unknown slots, and each rewind would need a command. |

None of these was built.

## What cannot be decided

**An unlisted standby without a slot that is created and promoted while the origin is down.** Take two runs. In one, `pg_basebackup` makes a backup that is never started. In the other, the copy is started
as a standby, streams, and is promoted. A sender's state is in shared memory until it exits, physical streaming writes no WAL and no catalog row, and a promotion tells the upstream server nothing.
Afterwards the primary's data, WAL, slots and replication views agree in both runs. Only the server's text log, or a history file in an archive that they share, can differ; both are optional, and the origin's role can read neither.
A copy that takes its WAL from an archive never connects at all. Refusing in the second run therefore means refusing after every restart of the origin. The guarantees state the assumption, which
`TestSlotlessStandbyThatWasPromotedWhileTheOriginWasDownIsKnownOnlyFromURL` shows. Listing the host closes it.

**An address that is given to a later server while the former one is promoted and unreachable.** PostgreSQL has no identifier of a data directory that a copy lacks, so that looks like a restart. It is the second assumption.

The count is a check of the config, and not part of the proof.

## Independent review

A model that did not write the code read it for edges, and aimed at each on real servers. Both assumptions hold as arguments, but each was wider than its argument.
In each row but the last two, a test showed markers counting on the former primary after a promotion.

| Case | Evidence that the origin had | Now |
| --- | --- | --- |
| A promoted standby's address falls back to the restarted primary, as a load balancer's for reads does. The assumption named only another standby. | No promotion keeps the timeline. | A host leaves only for a later timeline than it streamed. |
| Its address moves to another host's server, which restarts. | One run cannot be the restart of two servers. | A host's `serverID` outlasts restarts. Either of the two hosts may be the one that is refused. |
| A backup used the slot when the origin stopped, and its standby was promoted meanwhile. | The slot advanced, and no recorded sender had it. | Such a slot is stored as idle. |
| An unlisted standby is promoted within 1 s while a host is stopped. | Its name is not the host's, or it streams while the host replies without a receiver. | It is unlisted at once. |
| A host that cascades from outside `url` offsets an unlisted standby. | The names differ, or the sender started after the receiver was first seen. | Senders are counted by name, and against that time on the primary's clock. |
| The address moves to a cascading standby, whose start changes no sender of the primary. It was taken for a restart. | The former run had replied after that start. | The last reply's time is stored when the run stops replying. |
| A single origin returns with a copy of its disk from a withdrawal, and no key has changed since. The log's index had not moved. | The log | A new awaited standby commits a no-op record. |

Two things failed on the way, both in the PostgreSQL model. A host's reply without a receiver was first taken to rule out each sender that was still listed after it, but a stopping standby's sender outlives
its receiver, and the standby then needed a withdrawal. The sender must now flush WAL from after that reply. And the model itself gave a promotable standby's address to the former primary and expected reads to continue,
which only the first case above had allowed. It now withdraws the standby for that time, as the manual asks, and checks the same.
The model had also shown an outage before the review: an address last seen at the primary had moved to a new standby, whose first connection was recorded as unlisted and then ended. An old reply now rules no host out.

Names are back, but only to rule a pair out. A wrong name can cause a refusal and no wrong answer. Only their leading ASCII word is compared, since the upstream server escapes and truncates the rest.

| What remains | Verdict |
| --- | --- |
| A slotless standby outside `url`, withdrawn, or a former primary, that streams and is promoted while the origin is down | Undecidable, by the argument above. The first text named only the unlisted one. So is one with a slot on a successor that the origin has not yet followed, since Patroni creates and advances those itself. |
| A later server at the address of a promoted one, which is no other host's | Undecidable. `inet_server_addr()` changes at a pod's restart, and the inode of the data directory needs a superuser. |
| A sender that has a silent host's name and ends within 1 s | It equals that host's own brief connection. It was left at first, and [closed later](#a-sender-that-no-host-has-accounted-for-yet) unless that host did lose a connection. |
| A host that cascades from outside `url`, and whose receiver is first seen after an unlisted standby of its name connected | [Closed later](#a-host-that-cascades-from-outside-url). It was first thought to need a host that connects later, but a test shows it in either order if the origin learns of the host afterwards. |

These fixes for the last row were designed at the time:

| Option | What it leaves or costs |
| --- | --- |
| Store the senders that were seen beside a host's earlier receiver | It misses a host that the origin first sees with both already connected. |
| Compare the ages of the receiver and the sender | It needs a tolerance for two clocks, and two connections within that still match. |
| Compare the receiver's `sender_host` with the hosts of `url` | It refuses standbys that reach the primary through a proxy or by another name. |
| For each name, count a marker only once as many senders have flushed it, on the primary and the hosts, as hosts must acknowledge it | The hidden standby is then awaited, even while its sender outlives its promotion. But every cascade from outside `url` is refused, which works today, and a withdrawn host of that name can still fill the count. It is the most promising one. |

The review also found that the query for [copies of the slot](../../docs/connectors/postgres-failover.md#keeping-the-caches) kept an ordinary connection to each standby, so a smart shutdown never ended. It now shares the replication connection.

Of the changed fault tests, the slow link's had lost its restart of the origin with proofs afterwards, and its last check could pass before a session began. Both are back. The smart shutdown's
"new session" case now refuses before the promotion, so it shows only that; no design that asks the standby can log in then. The others changed only their set-up.

## A sender that no host has accounted for yet

`TestMoveOfASecondAddressStopsProgress` failed once: a marker counted on the former primary 180 ms into a session. It was a wrong answer, with two causes.

| Cause | Forced by | Now |
| --- | --- | --- |
| A new sender got 1 s for a host to account for it, during which no marker waited for it, and it was forgotten if it ended. A second address of the primary counted as a possible host until it had replied twice. | A silent second address, and a promotion within that second | The sender must flush each marker from its first listing. If it ends, it is stored as unlisted, until a possible host shows a lost receiver or its own promotion, or is withdrawn. Without that evidence it stays. |
| A second address of the primary got a login only every 2 s, and a streaming standby's address none. | Moving either to a restored backup | The first gets a login for each marker, and the second one every 2 s. |

The review had rejected recording such a sender because a switchover just after a standby's restart would need a withdrawal. The evidence above removes that cost. New senders are not stored while they run,
so a reconnection takes no write and the format is unchanged. A second address that is down causes no lasting refusal: otherwise each load balancer in `url` would be one more cause of outages,
and the standbys' acknowledgements are the proof anyway. The first build also ignored a login that took over 250 ms, and a marker then counted beside a copy in 2 of 3 runs under the race detector. A timeout now refuses its markers. A login to each standby for each marker was not built, since it would cost a standby 100 processes a second.

## A host that cascades from outside `url`

With an unpromotable standby attached, two fleets look alike to a count: a host that streams from the primary, and one that streams from the unpromotable standby beside an unlisted namesake. So a count is no evidence there.
A host now accounts for a sender only with one of two proofs: its receiver's `sender_host` and `sender_port` are a known address of the primary, or no standby outside `url` is attached from which it could cascade.
Otherwise the sender is unlisted, which is the safe state that existed already. It needs no stored field, no clock and no query of another server.

| Option | Why not |
| --- | --- |
| Count flushed senders for each name, the earlier favourite | It refuses every cascade from outside `url`, and still misses the promotion while the host is withdrawn. |
| Treat a sender's end as a promotion unless a host's receiver ended too | The same gap, and it misses a promotion beside a restart of the host. |
| Always require the address | Every standby that reaches the primary through a proxy or a replication network would need a withdrawal at each reconnection, and the origin may not be able to reach that address. |
| Resolve `sender_host`, or connect to it | The standby's names need not be the origin's, and the origin would send its password to an address that the config lacks. |
| Compare the sender's `client_addr` with the host's `inet_server_addr()` | Two standbys on one machine, or behind one NAT, match. |

None of those was built. The second proof leaves one case: the host's upstream is itself an unlisted standby of the host's name. Each marker reaches the host through that standby, so its promotion stops markers
unless the host is withdrawn. From outside, that fleet equals one whose host reaches the primary by another name, so only the third option would tell them apart. The set-up prints the unknown address.

### Independent review of the remainders

Each needs a server outside `url` to take writes beside the primary, which the guarantees leave to the operator. In two, the origin had evidence and ignored it; a test showed markers counting on the former primary in both.

| Case | Verdict |
| --- | --- |
| The upstream is promoted while the host is withdrawn, and the host follows it | Fixed. The host's timeline came from its control file, which still had the old one after 2 minutes. The timeline that it streams now counts too. This also covers a withdrawn host that follows any other successor. |
| The host is pointed at the primary | Fixed. Its own new sender became unlisted, while the upstream's stayed accounted for. If more senders of a name stream than it has hosts, and a host's receiver is later than one that is not accounted for, none is. A stale sender flushes nothing, so a reconnection triggers nothing. |
| The host leaves under another name or for another host, or a second host of its name is stopped or cascades from it | A later review showed markers counting on the former primary in all four: the rule above needed a new sender of the same name, and counted every host of that name. Senders that were accounted for are now also counted against the hosts by themselves. A host that streams from a standby of `url` is not counted, and beside a new sender neither is a withdrawn one without a receiver. A sender must flush WAL from after the last new receiver, since a move to another host changes no sender of the primary. A second host still hides the standby if it cascades by an address outside `url`, or is stopped while the first gets no new sender of that name. Not counting a silent host there would add a withdrawal to each failure of the origin's link. |
| The standby has stopped flushing when the host leaves it, or the host moves to a withdrawn host that does not answer the origin | A further review showed markers counting in both, and the manual now names both conditions. The first equals the host's own stale sender behind a proxy. In the second, the silent address may have moved to the primary, so counting it as a standby's would add an outage. Moves of three hosts of one name among each other left no standby unlisted. |
| The host is withdrawn and silent, and then the sender ends | Undecidable. It equals the maintenance of a host behind a proxy, which `TestWithdrawnSilentHostBehindANamesakeEqualsOneThatStreamsFromThePrimary` shows. So is a promotion at the moment at which the host connects to the primary. |
| A standby's address moves to a writable copy within 2 s, or a second address of the primary that was down | No promise depends on it. The same copy at an address outside `url` is invisible, so no frequency of logins could replace the assumption. |

## Cost

The origin's link to each standby is on the path of every request again, which the earlier design had avoided. A slow or failed link, or a rejected login at a reconnect, is now an outage
until the standby is withdrawn. A standby behind a moving address needs an address of its own. An unlisted standby that reconnects needs a withdrawal.

A withdrawal ends at a connection that the origin first sees after it, even one that preceded it. Asking the host during the command was not built: it would make a withdrawal wait for a dead host,
and a receiver that connects just after the reply would still end it. It is a known issue.

A marker costs one more query on each standby, beside the listing on the primary, and more while the standby lags. The measurement used PostgreSQL 18 without `fsync`, one standby in `url` on a Unix socket, and an
in-process fleet, on four cores of a busy machine. Each of six alternating runs made 300 single writes, 15 ms apart, so each had its own marker. CPU time is that of all the standby's processes.

| Design | Median write, ms | 99th percentile, ms | Standby's CPU per marker, ms |
| --- | --- | --- | --- |
| Senders by name (5d96ac2b) | 13.7, 8.1, 24.0, 8.1, 6.8, 8.5 | 47, 20, 75, 23, 17, 24 | 0.36, 0.32, 0.48, 0.30, 0.27, 0.31 |
| Asking the standby | 11.4, 25.0, 27.8, 6.9, 8.7, 10.8 | 36, 93, 113, 18, 26, 37 | 1.12, 1.64, 1.78, 0.77, 0.94, 1.15 |

The median was higher in four of the six pairs, but the noise exceeds the difference. At the limit of 100 markers a second, the added 0.5 to 1.3 ms is 5 to 13% of a core of each standby, for each shard.
No distant standby was measured. It adds one to two of the origin's round trips to it.
