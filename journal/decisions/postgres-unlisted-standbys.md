# The primary's senders are counted, and never attributed

## Problem

[Each host of `url` answered for itself](postgres-standby-identity.md), but the guard against a standby outside `url` still decided which sender was a host's. It used upstream addresses, the start times of senders and receivers,
a second of grace, lists of candidates, and replies without a receiver. Three independent model testers in turn broke it, and each patch added a rule. Two known issues came from those rules.
A host also left the set on its own word that it was a primary of an earlier timeline.

## Decision

| Rule | Why |
| --- | --- |
| A host is exempt only after it replied as the followed primary, or after a withdrawal. | Timeline numbers do not order promotions on servers that cannot see each other. |
| An exempt host that replies as a primary of a later timeline than its own last one is awaited again. | Only a promotion raises that number. |
| A withdrawal ends at a receiver that started after it. | The receiver's age is a duration on the standby's clock, so no two clocks are compared. A process ID made a connection that the origin had not yet seen look new. |
| A name is unlisted if more of its senders stream than hosts can have it. A host can have any name until a query of it has ended, and [then only its last one](../defects/postgres/postgres-dead-former-primary.md) if it does not stream. | The count has no false positive while names stay the same, so a record can be lasting without harming maintenance. |
| Senders count only if they have flushed WAL from after the last change of any sender or receiver. | An abandoned sender flushes nothing, so no two are of one server. |

The count only adds requirements. It drops the record of a connection only while that still streams and the hosts suffice, so it ends no refusal that a promotion began.

## Options

| Option | Why not |
| --- | --- |
| Only warn of an unlisted standby | Simplest, and the first design. But a standby that the origin had seen would be promoted unnoticed, and the released version stopped there. |
| Refuse from the first sight of an unlisted standby | Each new standby, and each backup through a slot, would be an outage until a restart of the origin. |
| Refuse two addresses of one standby | An address that moves leads to the demoted primary for a while at each switchover, which would then need a command. Two addresses that had two servers and now have one are still refused. |
| Drop the checks of a moved address | They use only a host's own replies, and only stop markers. |

None of these was built.

## Cost

- The count misses an unlisted standby that shares its name with a host which is down or cascades, and one that streams for less than a round of markers and replies. The attribution caught some of those. The set-up and the status also count cascading standbys.
- A former primary without a record, as after `create-log`, needs a withdrawal even if it replies.
- The record of a slot never ends without a withdrawal, even if a host later uses that slot.
- A step back of the origin's clock prolongs a withdrawal by as much, of which the status warns.

## A host's reply accounts for a sender

The fourth rule above let a silent or cascading host [hide a standby of its name](../defects/postgres/postgres-host-hid-an-unlisted-standby.md). These replace it.

| Rule | Why |
| --- | --- |
| A host that does not reply as a streaming standby accounts for no new sender. | Its stored name says nothing about who has connected. |
| If as many hosts report an address of the primary as it has senders that could be theirs, those connections are confirmed until the origin restarts. | A receiver connects once, so that stays true while the host is silent, and a withdrawal needs no second command. |
| A host with an unknown upstream address accounts for a sender only until it replies that its receiver has ended, and not under a default name. | If it cascades from the sender's standby, it stalls or shows a later timeline at that one's promotion. If it moves first, or the origin sees it stop, the sender is recorded. |

PostgreSQL shows no value of a connection at both of its ends: the receiver lacks its own port and reply time, and the sender lacks its send time. So a proxy and a standby of the same name look alike.

| Option, none built | Why not |
| --- | --- |
| An unknown address accounts for nothing | Each failover would need a command behind a proxy, a service address or a replication network, which release 5d96ac2b supported. |
| Match the ages of sender and receiver | It needs a tolerance for the drift of two clocks over a connection's life, and was broken before. |
| Ask the upstream address for its identity | It sends the origin's password to an address outside the config, which is often unreachable. |
| Never remove a record | Adding a standby, or rewinding one, would make the next switchover need a command. |

One more was built (928aca6e): a host with an unknown upstream address accounted for a sender only while it replied. It also caught a cascading host that crashes.
But `TestPatroni`, whose standbys stream through proxies, then needed a command after a failover during which the origin was cut off from them.
