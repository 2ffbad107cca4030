# A deployment from the docs alone

The question was whether a team with only the README, `docs/`, `deploy/` and `examples/` gets a secured fleet that keeps its promises.
The tester, a model, read no server source until the faults below had shown.

## Set-up

The binary came from a `file://` clone. Three subnets and a router, all network namespaces, held the origin, three log replicas, two
admission servers and six cache nodes, with `deploy/lodestar.toml`. There was no added latency, and the shared machine had a load average
of 60 to 90, so latencies mean little. The processes ran without systemd.

Separate programs recorded each request and reply of the Go client, go-redis, rueidis, redis-py, ioredis and node-redis: about 2,900 reads/s
and 150 writes/s, open loop except for redis-py. A script that shares no code with `internal/verify` checked the four promises, and read
every written key back with `STRICT`. Monotonicity was checked for the Go client and standalone go-redis, whose replies identify the node.

## A rolling restart of all 12 processes

| Failed reads | First run | After the fixes |
| --- | ---: | ---: |
| Go client | 0 of 61,100 | 0 of 70,900 |
| rueidis | 0 of 12,300 | 0 of 14,250 |
| ioredis | 0 of 3,543 | 0 of 4,234 |
| go-redis, cluster | 13 of 24,600 | 0 of 28,500 |
| redis-py | 49 of 2,840 | 2 of 3,424 |
| node-redis | 2 of 3,543 | 3 of 4,234 |
| go-redis, standalone, while its one node is down | 188 of 12,300 | 186 of 14,400 |

Neither run violated a promise. Writes were refused only while the origin restarted (60 and 54), and none of those was applied.
The first run said little about the budget: everything was preloaded, and the origin's peak was 2 reads/s. The second preloaded half of the
items (peak 486 of 2,000). A third, with a budget of 100 and restarts of the origin, admission and the log's leader, peaked at exactly 100.
Rotating the CA and a password, an export, a join, a drain and moving a log replica failed none of 108,000 operations.

## Faults found

| Mistake or step | What happened | Change |
| --- | --- | --- |
| Two machines with one host name | Both joined, and the map alternated between them without a log line. One read in 60,000 went back a version under that name. | The controller ignores a second address while the first is alive. The second process answers nothing, and a displaced one exits. |
| `install-export`, or a second node, on a running node's directory | Both succeeded. The node then logged 20 snapshot errors. | `flock` on the directory. A lock file would fail on a full disk, where a node must still start. |
| go-redis with TLS and no retries | `EOF`, up to 10 s after the node was back: its pool checks a connection through `syscall.Conn`, which `tls.Conn` lacks. The existing test had no TLS. | The example's dialer exposes the socket. Retrying reads would have left writes unknown. |
| redis-py, two nodes in a region | It replaced its seeds by the one node in the last slot map, and failed until that node returned. | `dynamic_startup_nodes=False` |
| `replace-log` with a token below `admin` | It waited forever, and blamed the config file. | It stops at a 403. |
| The default `--host`, outside `cache.hosts` | The node took half of the slots under a name that clients could not verify. | A warning. It is no error, because clients may check `lodestar.internal` instead. |
| `host = "10.0.1.311"`; a quoted number | Accepted as a name; an error in Go's type names. | Refused; an error in TOML's terms. |

Making the second process with a name exit was rejected: after a crash and a move to another address, the holder is its own dead process, and
systemd would restart a real duplicate in a loop. Waiting costs such a move at most the heartbeat timeout of 1.5 s and one map. A displaced node
could still answer between its return and its next map, which a [lease](node-names.md) later closed.

## What held

Every HTTP, RESP and RPC port refused missing and wrong credentials, and read and write tokens could not administer. No token was in a log or
in a Lodestar process's arguments. Config and token files with CRLF or a BOM, and settings in other letter case, loaded. Prometheus found every
process with the shipped files, and all 38 dashboard queries returned data.

The three CA commands did not know whether their files were distributed. Run in a row, they locked the operator out; they [now ask the fleet](transport-security.md).

## From the README to a cached read

A model that had read only the README cloned 01360d64, and ran the demo (48 s with a warm build cache) and the PostgreSQL tutorial as printed. Both worked. It then carried out the
runbook's procedures for a renamed column, a lost origin disk and a wiped region, each of which the table of symptoms led to.

| It was misled by | Change |
| --- | --- |
| Two `ERROR` lines about missing secrets at the end of a demo that had passed | The status page stops before the fleet's directory is removed. |
| "Each command needs `--config` or `--dir`", which `postgres-setup` rejected | It takes `--dir`. |
| `create-log --dir` beside restarted replicas, as that sentence and the procedure together prescribe: "log directory is not empty" | `--dir` means a stopped fleet there, so the procedure names `--config`. |
| "Reads: none" beside `IMPAIRED`, on a fleet that served reads and had no traffic | The headline says "no traffic". |
| "origin is not ready" for one broken family, whose alert's procedure was for a dead origin | That procedure refers to the one for a family. |
| The tutorial did not say that `--apply` also changes a server setting | It does. |
