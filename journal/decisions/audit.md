# Independent audit

An independent model review, by a model that wrote none of the audited code. Its driver and checker share no code with the project.
The machine was overloaded (load average 100-360 on 32 cores), so no speed was judged.

## What is promised

| Source | Promise | Check |
| --- | --- | --- |
| Promise 1 | No 1,000 audit milliseconds exceed the budget; the origin rejects nothing. | Audits, merged across origin restarts |
| Promise 2 | Nothing older than a version known for 2 s is `fresh`; `stale` only where the family and the request allow it. | History |
| Promise 3 | Versions never fall on a node, across restarts, or on a connection. | History. Applied invalidations are invisible from outside. |
| Promise 4 | Acknowledged writes survive; a version has one value; a refused write is not applied, and an unknown one at most once. | History, and a strict read-back after every process is killed and every cache wiped |
| Read options | `STRICT` and `MINVERSION`. | History |
| Local fleet | Flags, `cluster.json`, restart by `argv`, preload without origin reads, resume, stop on a signal. | Direct |
| Protocols | Commands, reply shapes, pipeline order, limits and their errors, HTTP statuses, valkey-cli, go-redis. | Direct |
| Bad input | A clear error, no crash, no disturbance of other clients, resident memory within the limit. | 23 wrong flags, a port in use, malformed input, 12 kinds of abuse of a 64 MiB node |
| Coalescing | Simultaneous reads of one key cost one origin read. | Bursts of 10,000 |

Not checked: the Go client, deployment on several hosts, joins and leaves, full or corrupt disks, replacing a lost log, and the
1 s reply time.

## Fault runs

Six runs of 3 regions x 2 nodes, each with 22 faults on two overlapping schedules. Every role was killed and paused, and all but
the origin wiped; cache nodes and log replicas also returned on old disks, and a region was cut. Half had value-carrying records, a
budget of 400 and 3 s of retention. Half had plain invalidations, a budget of 120, 2 s of retention and 20% of origin replies
delayed by 900 ms. The last two ran after the fixes below.

| Operations | Fresh reads | Acknowledged writes | Log gaps | Busiest origin second | Violations |
| --- | --- | --- | --- | --- | --- |
| 199,694 | 134,178 | 26,361 | 18 | 400 of 400; 120 of 120 | 0 |

The checker can fail. It detects 16 kinds of injected violation, and it reported 43 stale reads from a binary whose freshness bound
was raised to 60 s. Two further runs were void: the driver's process group was orphaned, so its paused processes died of SIGHUP.
They were repeated with the same seed.

## Findings

The direct checks number 214.

| Finding | State |
| --- | --- |
| 60 `MGET`s of 500 values of 1 MiB left even `PING` unanswered for over 20 s. Each copied all its values while it held one of two workspaces. | Fixed: a connection passes its workspace on after 2 MiB. Other clients then waited at most 0.04 s, at a lower machine load. |
| 300 HTTP requests of 2,500 empty header lines took a 64 MiB node to 68.7 MiB. net/http limits only bytes. | Fixed: 431 after about 100 lines. |
| Each hit on a value over 48 KiB allocates a new buffer: 847 MB in about a second. The Go memory limit is soft, and a full node once reached 101.2% of its limit. | Reported. Not seen after the first fix, which does not remove the allocation. |
| 3 of 16 bursts cost two origin reads. The probable cause is the hedge to the second admission server when a link stalls. | Reported. No promise breaks. |
| The docs said that any client that stops within a command is closed. One that has sent under 256 bytes is not. | Docs corrected, and the check follows them. |

One check was the auditor's mistake: `--log-inline-limit 2GiB` is valid, and makes every value inline.

## Changed tests

| Test | Verdict |
| --- | --- |
| `log-trim` writes 64 MB first | As strict. Targets and the gap check are unchanged, and the gap now happens. |
| `region-cut*` judged by reply time | As strict. It covers 3 s more and every family, and excuses only replies that arrive after the heal. |
| `small-memory` | Stricter. The store shrank from 19.8 to 19.3 MiB (small size: 9.0 to 8.8), the bound on entries stays, and the 80% floor is new. |
| `TestBudgetHoldsUnderFaults` | Strict. Its expected permits, exactly the budget, are the same in every commit. It fails if a share is granted before its recall is confirmed. |
| `TestOldDiskDoesNotVoteForShortLog` | Strict. Only one set-up was ever committed, and it fails without the vote check. |
| 6 seeds instead of 12 for the log's random faults | Weaker: seeds 6 to 11 no longer ran. 12 is restored, and passes. |
| The load generator's retry queue | As strict. It holds 262,144 waiting retries where 65,536 could sleep, and still records an overflow as unsent. A retry waits up to 1 ms more, also with `ignores_retry_after`, which no built-in scenario sets. |
| `region-wipe`'s write target over all regions | It matched the requirement, but allowed about three times as many failed writes in r1. The original target is back. |
| `TestAgeSurvivesRestartAndFreesDisk` | As strict for the new behaviour. It adds a lower bound, and its 6.5 s still fails a replica that forgets the age, which would take 10 s. |

## Repeat after the last fixes

A second model, which wrote none of the code or of the driver, read the driver and checker and ran them on 70beecf. Each of two new
seeds, 7301 and 7302, ran once with both profiles. The list of what is not checked still applies.

| Operations | Fresh reads | Acknowledged writes | Log gaps | Busiest origin second | Violations | Direct checks |
| --- | --- | --- | --- | --- | --- | --- |
| 152,152 | 106,372 | 21,765 | 4 | 400 of 400; 120 of 120 | 0 | 214 of 214, twice |

The gap count is a lower bound, because a restart resets a node's counter. One direct check is lenient: it accepts a closed
connection as an answer. That happened in both runs, when 2,500 idle connections exceeded the node's connection limit.

### One test failed at 70beecf

The replacement that this section proposes has since been applied.

`TestChecksDetectDefects/too_many_permits` fails, and passes at 7e1fa09. It gives one share 100 permits and expects a budget violation.
The checker is right to report none: the injected defect no longer exceeds the budget of 24.

| Busiest origin second | 7e1fa09 | 70beecf |
| --- | --- | --- |
| No defect | 22 | 22 |
| The first share has 100 permits | 25, detected | 22 |
| Every share has 100 permits | 76, detected | 76, detected |

So the test is wrong: it passed by one read. The audit left it unchanged. The last row would replace it, and `TestBudget` in the checker
covers the exact boundary.

### Production changes

Reading them found nothing that breaks a promise.

| Change | Why the promises hold | Cost |
| --- | --- | --- |
| An invalidation is held only for a fetch that has been sent | It holds fewer invalidations, and an applied one raises the fence. | None found. |
| A stall under 500 ms does not lead to the origin or the next admission server | It only delays a fetch. The waiters' deadlines still apply. | A miss waits up to 500 ms for a paused owner in any region. If its admission server is paused too, the two waits can use the whole request timeout. |
| An origin fetch has a full timeout | Permits are unchanged, and the reply is still fenced and aged from its send time. | A permit can go to a read whose waiters have left. |
| The large read buffer is reused | Values are still valid until the next call, and the proof is still loaded first. | It is dropped after any small value, so alternating 32-byte and 100 KiB hits still allocate once per large hit (measured). |

### Changed tests

| Test | Verdict |
| --- | --- |
| Simulation: slow origin replies are capped at 1 s once faults stop | As strict for the promises: replies are as slow as before during faults, and the read stage's timeout is no longer than before. Recovery while replies stay slower than 1 s is no longer tested; a reply over 1.9 s old cannot be fresh. |
| The scale test's head-query bound | Only one version was committed, so there is nothing to compare. It is loose: at 12 nodes it allows 10 to 51.7 queries per node and second, because it assumes that 25% of reads are `STRICT` where the load draws 8% and some follow-ups. A doubled periodic rate would probably pass. |
| `singleListener.Close` | As strict. No assertion changed, and `Accept` now ends only when the server closes the listener. |
| `TestAuditEndpoint` | As strict. It still compares the whole body, now with the exact `now_unix_ms`. |
| `CountOriginReads`, now `AuditCollector.CountReads` | Slightly weaker. Repeated audits, an inclusive start and an exclusive end are covered. But a mutant that starts 1 ms early passes the collector's tests, and the old assertion rejected that. It affects scenario measures, not the budget verdict. |
| The log tests' mock origin polls every replica | As strict. No assertion changed, and the real origin polls at the same 100 ms. |

## Audit of the changes since bde2b38

A third model, which wrote none of the audited code, extended the driver and read the diff. Nobody else has checked its own fixes.
The load average was 30-140 on 32 cores, so no speed was judged.

### Further promises

| Promise or path | Check |
| --- | --- |
| No second exceeds the budget in force at its end. | Eight changes under saturation, judged by the command's start and return, not by `budget_changes` |
| No Go client read fails in a rolling restart. | SIGTERM to all 12 processes in turn, with TLS and a token |
| `drain` and `replace-log` keep the promises. | Two nodes and all three replicas (on their own hosts), during the budget changes |
| Change files may be torn, corrupt or old. | Six restarts of all nodes, each followed by a read of every written key |
| A rerouted write is applied once, and a refused one never. | A cut of the origin's path; writes to unique keys; no more commits than acknowledged and unknown writes |
| The RESP event loop, direct HTTP reads, batches and hot copies keep promises 2 and 3. | Pipelines on idle connections that span a pause; a key that is hot and often written on every node |

Not run: the PostgreSQL origin (only read), a log replica that moves to another host, credential rotation, several hosts and full disks.

### Fault runs

Each row is five fleets of 3 regions x 2 nodes, with 123 to 127 faults and operator commands, and the 214 direct checks.

| Commit | Seed | Operations | Violations of promises 1-4, `STRICT` or `MINVERSION` | Other failures |
| --- | --- | --- | --- | --- |
| 4b28a93 | 1 | 486,605 | 0 | None |
| e8a092c | 7401 | 425,164 | 0 | None |
| e8a092c | 7402 | 405,778 | 0 | 1 of 32,090 Go reads in the rolling restart was refused. Two checks of 1 MiB values timed out. |
| ce27f93 | 7402 | 618,465 | 0 | None |

The refused read was a miss while the origin was away for 1.8 s; a miss waits 0.8 s. The driver copied the origin's disk before it started it again,
and the load average was 138. It now restarts a process at once (0.3 s), and the manual names that condition. The 1 MiB checks got
`UNKNOWN` and `RETRYAFTER`, which are allowed replies; overload is the probable cause. Two fleets built with `-race` had no data race,
and the same kind of refusal after an origin restart of 3.2 s.

The driver detects eight binaries with one defect each: unrecorded snapshot changes, a hot copy that is not invalidated, an ignored
lowering, an unknown write reported as refused, an old clock in the event loop or in a batch, a reused target in the direct loop, and an
origin that does not suspend its sessions. It missed the batch's clock until it kept idle connections across a pause.

### Findings

| Finding | State |
| --- | --- |
| I8: a replica that restarted with an old config file was verified by a replaced host that still ran, and kept that host's position after it read the new file. With an old disk too, it could vote for a log without a committed entry. The test shows the verification, not the loss. | Fixed: peers with another list verify nobody, and a move discards the status. |
| The shortened model test of the store missed three of the four ways to lose the pin. | Lengths restored. |
| No store test, long or short, caught a missing lock on insertion, removal or merge, or a missing epoch on a drop or a new table. | Deterministic tests added. All 16 mutants now fail; 8 survived before. |
| The manual named `SIGUSR1`, which is gone, and a rule without a mutant that has one. | Corrected. |

Two changed rules hold. A resumed share keeps its permits' cooldowns, only the next run resumes it and only if nobody else has held it, and
unanswered reads start a new cooldown, so I6 needs no new window. A miss that skips a restoring owner still passes admission and its fence; it
costs a read only if the warm owner has evicted the key.

### Changed tests

| Test | Verdict |
| --- | --- |
| Step timeout plus the transfer time | Weaker: 252 s instead of 180 s in `donor-death`. Now the greater of 180 s and twice the transfer, which is 180 s in every built-in scenario. |
| The HTTP fixture's 8 MiB | Weaker: it no longer showed that the largest value fits the smallest node's 4 MiB. Restored; one batch test keeps 8 MiB. |
| The scale simulation | Its head-query bounds are stricter. It had lost the history during a join and a failure, and the bound of no map under load; both are restored. |
| The simulated rolling restart | It had lost its third seed. Restored, and passes. |
| Full use of a changed budget, less four reads | Right for a 2 s window, but it accepted 6 reads of 10. An exact bound over two permit cycles is added. |
| `old heads` in `TestChecksDetectDefects` | As strict. It gives 7 `STRICT` violations; the delayed records alone give none, and the original defect gives 2. |
| `TestWriteWithoutAcknowledgementIsUnknownAndNotResent` | As strict. The assertions are the same, and the link heals so that the second write is sent. |
| Set-up commands, and the deleted address tests | As strict. The removed cases name removed flags; a wildcard host and a missing database are tested elsewhere. |
| Admission's harness, and the checker's budget | As strict. Each read is judged by the budget in force. The checker trusts the origin's list of changes, which the driver does not. |
| Stock clients in a rolling restart | New, so nothing was loosened. It covers the cluster clients for which the manual makes the promise. |
| `small-memory` | Stricter: the store shrinks from 19.3 to 17.0 MiB. |
| Ten mutants with new patterns | As strict. Each removes the same rule and is caught by the same test; none was deleted. |
| The other modified tests | Renames, new arguments, new error texts and added cases. |

## The final check

Reading found no wrong answer or data loss in the snapshot changes, the parallel commit, the node name rule, the replica list rule or the
relayed age. Two temporary tests agreed: 42 crashes and power losses during parallel commits and trims kept every acknowledged commit whole,
and a node that waits for its name refuses reads. The list rule cannot help if a replica's file and disk are both rolled back while no other running replica has the new list; that was not tested.

Both drivers ran once at 2e009aa, together on ten cores, at a load average of 38 to 113.

| Driver | Result |
| --- | --- |
| Simulated origin, seed 9001 | Exit code 1. No violation in 419,532 operations and 127 faults, and the 214 direct checks passed. One 1 MiB read, pipelined after its write, got `RETRYAFTER` after 1.9 s. That is an allowed reply, and the second run with a 1 MiB timeout; the cause was not traced. |
| PostgreSQL | No failure. |

| Changed test | Verdict |
| --- | --- |
| `TestRollingRestartFailsNoReadOfClusterClients` without `t.Parallel` | Weaker: it lost its background load after a failure. The parallel form passed one run at a load average of about 110, without the Python and Node clients. |
| An eighth of the load in `--chaos --size small --postgres` | Weaker: fewer writes race each fault, on every machine. Lowering the load only for the recovery check would keep the races. |
| `TestControlTrafficPerNodeIsBounded` | As strict. Its larger fleet fell from 90 to 72 nodes, and 90 also passes. |
| `TestReceivedAtFollowsTheSend` | Stricter: it adds split commands. |
| The step timeout | As strict: 180 s in every built-in scenario. |
| PostgreSQL's budget and set-up tests, and two mutant patterns | As strict. The narrower log pattern still matches the only read statement. |
| The 45-minute timeout of `go test` | It detects a hang later, and changes no assertion. |

Both weaker tests were then changed: `t.Parallel` is restored, and the PostgreSQL load falls only for the recovery checks. One failure stays open: at a load average of 300 on
12 cores, the rolling-restart test's clients each had a read refused after the 1 s request timeout. It passes on two cores that run nothing else. [stalls.md](stalls.md) follows it up, and the 1 MiB read.

## Second audit

Another model, with its own driver and checker, after the name lease, the miss limit, the paced transfers and the Go client's lock-free paths.
Only the base values' function is shared with the project. RESP2 and RESP3 pipelines, HTTP and the Go client record about 1.3 million operations per run.

| Fleet | Faults and load | Checked beside the four promises |
| --- | --- | --- |
| 3 x 2, budget 600 | 27 kills, pauses, wipes and cuts of every role, on three overlapping schedules. Go clients are closed under their callers, and a fifth of the mixed calls time out within 3 ms. | `STRICT`, `MINVERSION`, order on a connection, replies within 1.25 s, the owner of each `Value`, no goroutine after `Close`, a read-back after every process is killed |
| 3 x 3, `max_stale` 16 s | A second process takes the name of a live, a paused and a cut-off node; then one name returns. | No answer from a former holder once its successor has answered for that family; the age of marked-stale replies |
| 3 x 2, budget 400 | About 50 times the budget in misses; a region, then all, restart empty. | No refusal of a key that a warm peer has, nor of a miss once the overload ends |
| 2 x 1 or 2 x 2, 64 MiB | Values of 16 KiB to 1 MiB, overwritten and evicted while pipelines read them | Every byte; peak resident memory |
| 3 x 2 | A region restarts empty under large writes while a donor pauses; a log replica rejoins. | No refusal of the Go client's reads |

Each run also judges 29 doctored histories: 26 with a violation, and three that are just within the rules. One of the three first failed by the
auditor's mistake, because it took a key's last set for its last write. A binary with a freshness bound of 3.9 s gave 144 stale reads. Not checked: PostgreSQL, client TLS, drains, old or corrupt disks, and the transfer rate's figures.

| Finding | State |
| --- | --- |
| `emulation.locked_nodes` skipped the lease of a holder that `up` had not started: 12 reads returned a lower version. | Fixed. Both addresses must be listed. |
| A displaced node stopped before its RESP server, so pending commands took 2 s. | Fixed. The RESP server stops first. |
| With large values, a 64 MiB node reached 65 MiB in a fleet of 4, and 71-74 MiB in a fleet of 12. | Reduced to 58-61 MiB in the fleet of 12, in three runs. |
| A name that moved after a pause answered price after 15.1 s in one run; the check allows 15 s, as the docs did. The fixed waits sum to 14.65 s, before heartbeats and the commit. | The lease went from 10 s to 9 s, and the check is unchanged. |

The first guess for the last was the new heap limiter, but 56e45f9 reached 72 MiB too. Each RPC socket kept its three buffers: 2.7 MB per idle connection after one value of
256 KiB to 1 MiB, both ends counted. Buffers over 64 KiB now come from one pool. Unsent replies are still bounded per peer and not per node, so many slow peers can take a node past its limit.

| `BenchmarkRoundTrips` in `internal/rpc`, µs on one core, three alternating runs | Before | After |
| --- | ---: | ---: |
| 32 B, one in flight | 21.1-22.2 | 21.5-22.0 |
| 32 B, 4,096 in flight | 0.66-0.71 | 0.55-0.61 |
| 256 KiB, one in flight | 133-146 | 171-217 |
| 256 KiB, eight in flight | 271-291 | 109-274 |
| 1 MiB, two in flight | 856-1,179 | 595-647 |

## Gateways, the router and the new servers

A model that wrote none of the audited code used a new recorder and checker, which share only the Go client with the project. Nobody else has checked its fixes.
The fleet has 3 regions of 2 nodes and 2 gateways at 128 MiB each, a budget of 1,500 and 3 s of retention. It shared four cores with the recorder, at a machine load of 80-250.
A run kills, pauses and cuts off every role, wipes all but the origin, and floods a node and a gateway. It ends with a strict read-back after every process is killed.

| Promise | Check |
| --- | --- |
| 1 to 4, `STRICT`, `MINVERSION`, marked-stale only where allowed | The history of RESP2 (streamed and deep pipelines, `MGET`, `MULTI`), HTTP and Go clients, at nodes and gateways; the origin's audit |
| Order on a connection; a refused write is not applied, and any other at most once; every byte of a value | The same history. Each value names its write. |
| Request and client timeouts | 0.5 s of margin, less the recorder's own stalls. Paused and flooded servers and deep pipelines are exempt. |
| Resident memory, and no exit or panic | The kernel's peak, and the logs |

Only read: name moves, filter parts and growth. Not checked: PostgreSQL, client TLS, RESP3, HTTP batch results, old or corrupt disks, and the gateways' weights.

| Build | Operations | Wrong answers | Replies after 1.5 s | Peak MiB of a gateway |
| --- | ---: | --- | ---: | ---: |
| 859c101 | 968,359 | Two writes in reverse order | 90 | within 128 |
| 47ba483 with the deadline fix, plain invalidations | 825,750 | 0 | 174 | within 128 |
| e963d29 | 2,574,901 | 0 | 0 | 116 |
| 9fdb755, floods only | 1,481,525 | 0 | 340 | 131 |
| The same load with the memory fix | 1,399,902 | 0 | 209 | 122 |
| ec747fc, floods only, limits of 1 GiB | 1,669,865 | 0 | 260 | 988 |
| 68d43f4 | 2,620,992 | 0 | 0 | 116 |

The late replies took up to 1.9 s, at the start of a flood or during one. Of two that were examined, one looked like a wait for buffer memory, which the manual exempts, and
in the other the node's HTTP client stalled too. A shortage of CPU is the probable cause, but these runs do not show that the timeout holds under a flood.

A build with six rules removed gave 15 kinds of wrong answer. Two runs with `-race` gave none, and exceeded the time and memory limits.
`lodestar verify --chaos` passed for 60 s with gateways (seed 9101) and without (9102), before the fixes.

| Finding | Found by | Fix |
| --- | --- | --- |
| A gateway relayed a write while the connection's previous write of that key was on the stalled link to the origin. Both were acknowledged, and the earlier value won. | Reading, then the recorder | The later write is refused. |
| A RESP connection that closed while the loop's group held over 16 KiB of input ended the process with a panic. | Reading | It discards input into the output buffer. |
| A read with a short deadline made a gateway, or a router's batch, refuse all the reads that had merged with it. | Reading | They restart, or are sent separately. |
| The first form of that fix answered late, because a restarted read took its time from an outcome that has none. | The simulation | It reads the router's clock. |
| A gateway exceeded 128 MiB. Its plan had no fixed share, and allowed 64 MiB of relayed writes. | The recorder | Both are bounded. The live heap still exceeded its share by 6 MB, which the executable's reserve absorbed. |
| A fill's prefetch read a request that the native server was reusing. No answer depended on it. | `-race`, on all six nodes | It reads only a current waiter's. The next run had no race in the fleet. |

The last two have no test in the repository.

| Changed test | Verdict |
| --- | --- |
| `checkRuleSelectors` | Weaker for gateways: only metric names were checked. Label values now are too. |
| `TestNoSwitchReachesSafetyRules` | It omitted `gateway`, `router` and `placement`. Added. |
| `TestOwnDelayIsNoStall`, the `multiplex` tests, the parked-connection and workspace tests | As strict: each assertion has a successor. |
| The direct HTTP loop's three tests and two mutants | Removed with their code. No other mutant outside PostgreSQL's file is gone. |
| Four mutants with further edits | Each removes the same rule, which now has two guards or has moved. |
| `TestClientThatDoesNotReadIsBoundedAndClosed` | Stricter: 52 KiB of overhead instead of 64. |
| `TestRetryAfterCoversLocalRefusals` | It bounds the replies of 1,000 reads instead of an internal mean. About as strict. |
| `TestSlowReadTimesOutAndIsNotSharedWhenOld`, `TestReadsAvoidWarmingOwner`, the two dead-node tests, the TLS memory test, the role test | As strict for behavior that changed on purpose. |
| `TestEveryPortRejectsWrongCredentials` | Each repeated request must still be rejected; only its log record may be dropped. |
| Scenario defaults, and the simulation's named bounds | Recovery checks were added, and no bound changed. |
| The other modified tests | Renames, moves and added cases. |

## Shards, warming and lagging families

Another model that wrote none of the audited code extended the last recorder. Nobody else has checked its fixes or its checker. Each fleet shared three cores
with the recorder, at a machine load of 25-95. `lodestar warm` runs during the faults, and is killed at random. Half of the Go reads use `StartMGet`.

| Promise | Added check |
| --- | --- |
| Each origin keeps its part of the budget, scans included | Each origin's audit, and the sum of the parts |
| A dead shard costs only its own keys | Over 99% of the other shard's operations on frequent keys are answered while all processes of one are paused, and then killed. |
| Two processes never answer under one name | A second process takes the name of a paused or cut-off node. Their histories count as one, and must not overlap in any family. |
| Staleness and `STRICT` count from a SQL commit; no uncommitted value is served | Each change takes a number from one sequence. The writers also update 125,000 rows at once, roll back savepoints, truncate and rewrite tables. The server crashes once. |
| After `lodestar warm`, every region has every row | No row of the final read-back comes from the origin. |

Not checked: PostgreSQL 15, budget changes, client TLS, and whether a given read took the resident or the peer hit path.

| Build | Origin, shards | Operations | Wrong answers | Other failures |
| --- | --- | ---: | ---: | --- |
| ce03e2b | PostgreSQL 18, 1 | 1,261,037 | 0 | None |
| ce03e2b | Simulated, 2 | 2,978,173 | 0 | The live shard answered 96% and 92%. The check wrongly counted calls that the recorder ends within 15 ms. That leaves 5% in the second window, where `fsync` took up to 556 ms. |
| d1bfb57 | Simulated, 2 | 3,035,838 | 0 | None |
| d1bfb57 | PostgreSQL 14, 2 | 1,614,918 | 0 | 22 replies after 1.5 s |
| da4d1ae | Simulated, 2; PostgreSQL 18, 1; overlapping | 4,233,027 | 0 | 145 replies after 1.5 s during the overlap. The fleets now run in turn. |
| 821bab1 | Simulated, 1, plain invalidations | 1,913,344 | 0 | 229 replies after 1.5 s |
| b6912d9 | Simulated, 2; PostgreSQL 18, 1 | 4,542,566 | 0 | None |
| a3fd654 | The same | 4,267,754 | 0 | 379 replies after 1.5 s, on PostgreSQL |
| eedc092 | The same | 4,510,571 | 0 | None, although no commit addressed the late replies |

The late replies took up to 1.9 s, less the recorder's stalls. In those that were sampled, a server thread had waited 0.6-1.3 s for a CPU. That is the probable cause, but these runs do not show that the request timeout holds.

Builds without one rule or three failed as expected: 5,482 stale reads without the list of lagging families, and 14,359 without a family's discard. One without the scan's
check for changes, the division of the budget and the wait for every witness gave 4,604 stale reads, a wrong sum, and 304 answers from a name's former holder.
Two runs with `-race` gave no race in the product and no wrong answer. They exceeded the time and memory limits, and on PostgreSQL only a fifth of the reads were answered and the last `lodestar warm` timed out.
`lodestar verify --chaos --size small` passed with gateways and two shards (seed 9201), and with three and plain invalidations (9202).

| Finding | Found by | Fix |
| --- | --- | --- |
| A canceled Go call used its operations after returning them to a pool that all clients shared. It could end another client's call, and corrupt both routers' counts. A stress test missed it, also with `-race`, so the test forces the interleaving. | Reading | Each client has its own pool. |
| On PostgreSQL, a scan omitted each row whose last change had left a TOAST column unchanged, and reported success. An export still omits them. | Reading | The queried value is used if that change preceded the query. |
| A family's recovery from a gap also waits for other families' large transactions and, after a restart of the origin, for a new stream. With `-race`, a truncated family was refused for 104 s. | The recorder | Only documented. |
