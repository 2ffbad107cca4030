# Stock clients

## Problem

A setting that is only written in a table goes out of date unnoticed. So the settings are code in `examples/`, and the tests import
that code. Each library runs behind one small driver, and one Go test judges all of them.

## Findings

| Assumption | Result |
| --- | --- |
| The documented settings are needed. | With defaults, go-redis, redis-py and ioredis apply a write twice when its reply is lost, in both modes and protocols. A test keeps showing that. |
| node-redis's `socketTimeout` detects a hung node. | Its source passes it to Node's idle timer, which writes also reset, so it cannot fire under steady traffic. The example replaces the client instead. |
| Only rueidis has an opt-in cache. | go-redis 9.24 has one too. It sends `CLIENT CACHING YES` and then a bare `GET`, which the rule "the next command must be `MULTI`" already refused. |
| `commandTimeout` bounds an ioredis command. | Not while a cluster client cannot connect: with a wrong password, a `GET` waited for over a minute. It needs `commandTimeoutIncludesOfflineQueue`. |
| A refused `CLIENT TRACKING` gives a clear error. | `RedisCluster` reports "Cluster mode is not enabled". A node-redis cluster retries forever and emits only `node-error`, which hung the first driver. |

With the settings, every cluster client completed an error-free round of 16 keys within 4.1 s of a kill and 5.2 s of a pause, in one
run on a busy machine. A round itself takes about 1 s.

Concurrent `DoCache` calls in rueidis share one request, so a late caller can get an answer that predates its call. With evidence
1.9 s old and a reply that waits 1 s behind a miss, that caller's answer was 2.9 s old, under default settings.

| Option | Result |
| --- | --- |
| Fail every `DoCache` | Closes it entirely, and breaks programs that otherwise run unchanged. |
| Demand evidence under 0.9 s | No added latency, but during an election resident keys would turn into fills and origin reads. |
| Make these reads `STRICT` | Chosen. The answer is as old as the request at most, for one head query; `DisableCache` avoids that cost. |

No server can order a caller that sent nothing, so it can still miss a write that returned on another connection during the shared request.

These reads have since been made errors: see [rueidis-shared-read.md](../defects/protocols/rueidis-shared-read.md).

## Authentication on RESP

| Option | Result |
| --- | --- |
| A check in each command | One forgotten command discloses data, and the hit path pays per key. |
| A separate executor until the connection is authorized | Chosen. It knows three commands and never touches the node. The hit path pays one atomic load per batch, which also sees a revocation. |

A revoked connection gets one `NOAUTH` and is closed. Leaving it open would keep an open `MULTI` and its memory, and pooled clients
present a new password only when they reconnect. `HELLO` used to quote a bad argument, which can be half of a password with a space in it.
It now gives the argument's index.
