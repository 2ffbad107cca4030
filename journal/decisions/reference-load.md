# The reference load on one machine

## Problem

`reference-load` offers 6M reads/s and 150,000 writes/s through a region's restart, with six nodes, six gateways and 168 clients on 32 cores. At 774188c nothing was fresh.
At half that load, one run in three fell to 11% to 27%, mostly when the host withheld CPU time. No profile separated the roles, so the report now gives each role's cores.

## What failed first

One run per row at e57a05d2, on 32 idle cores of an AMD EPYC virtual machine. The figures are r1's fresh share and the mean cores, from the restart.

| Reads/s | Fresh | Gateways | Generator | Nodes | Log | Origin | Idle |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 2M | 100% | 14.6 | 6.8 | 2.6 | 1.2 | 0.6 | 5.0 |
| 3M | 100%, 100% | 15.1, 15.8 | 7.9, 7.7 | 2.5, 2.4 | 1.1 | 0.6 | 4.1, 3.9 |
| 4M | 100%, 100% | 14.8, 15.1 | 8.5 | 2.7, 2.6 | 1.1 | 0.7 | 3.8, 3.6 |
| 6M | 0% | 14.9 | 10.0 | 2.5 | 0.8 | 0.6 | 3.0 |

**The generator.** At 6M every read was answered, none was refused, and every one had been sent over 100 ms late. One goroutine per region drew the calls and wrote their sockets, or started a goroutine for that.
It ended at about 5M reads/s, and at 4M it already sent 900,000 reads late. A goroutine that is busy for a share *u* of the time needs *u*/(1 − *u*) times a stall to catch up,
and all calls of that time are late. That probably was the collapse at half load, but no collapsed run of 774188c was profiled.

**Wrong guesses:** the origin, the log and the nodes. Together they use under 6 cores at 6M.

## The gateway did not shed

A server ignores the queue of up to two long pipelines, so that a bulk read is not refused for its length. Each event loop counted its own two. A gateway on 32 cores has 32 loops for about 60 connections,
so it hardly ever saw a queue. It answered seconds late, and its clients timed out and sent everything again. The count now covers all loops (`multiplex.WaitingStreams`), as the documentation already said.

Three gateways with four loops each shared one core, at 720,000 reads/s from 21 clients, with a pause of 1 s. That is more than the core serves. Two alternating pairs on a busy machine:

| | Fresh | Late | Refused | Timed out |
| --- | --- | --- | --- | --- |
| Each loop's own count | 14.4%, 6.9% | 55%, 54% | 25%, 25% | 5%, 14% |
| One count | 33.1%, 36.0% | 24%, 24% | 43%, 40% | 0 |

The price: three bulk pipelines that each queue for 200 ms are refused on many cores too, as they already were on one.

Shedding cannot help once the generator's own reads are short of CPU. In such a run, `ss` showed 3 to 4 MB of replies in each gateway's send buffer, and 0.3 to 9 MB in the generator's receive buffers.

## The generator

| Change | Reason |
| --- | --- |
| One scheduler per 40,000 planned calls/s, which makes no system call for a RESP client | It catches up soon after a stall. |
| Up to 16 event loops for all RESP clients, which poll once per millisecond when they are busy | A goroutine per connection cost a wake-up and a failed read per reply. Polling adds about 1 ms to the measured latency. |
| Replies are parsed in place | `bufio` copied each element. |
| A page's equal outcomes are scored once | Nine filters tested each of 24 keys. |
| A heap floor, as in `verify-load` | Collections and first-touch page faults. |

They were not measured separately. The generator now offers 7.5M reads/s, but a key is hardly cheaper: 9.6 cores at 6M, or 1.6 µs, against about 1.9 µs before.
On four cores it takes 1.2 µs, and the profile is flat: a sixth each is system calls, the Go clients and parsing with the checks, and a fifth is drawing and encoding.

**Not done:** polling less often. It would merge more pages into one message, which makes the load cheaper for the gateways than the one that real clients send.

**A false violation.** With several dispatchers, the Go client gave a reply the time at which its dispatcher's turn began, which can precede the reply. The checker then saw a
later read return a lower version, 9 times in one run of 10 s. A forwarded reply now keeps the time of the turn that read it.

## The gateways

They took 15 cores at every load from 2M on. Each believed that it had 32 cores, so nearly every message woke a thread of its own. With `GOMAXPROCS=4` they took 10.7 and 10.9 cores at 6M.
The scenario's `host_cores` sets that. One gateway per region was worse than two (74% against 89% and 90%), probably because one goroutine reads all replies of the nodes.

A gateway's profile is flat and bound by memory: 2.1 µs per key on four cores. Prefetching each copy's entry and value in passes took `findWay` from 6.6% of it to 1.4%, copies from 9.1% to 6.8% and the sweep from 2.0% to under 1%,
but the prefetches rose from 7.5% to 14%, in one profile each. The net gain is about 3%. The prefetches probably wait for page walks, because the Go heap has no huge pages.

## The checks still detect

Two faults were planted in a gateway, and run for 4 s under the new generator with RESP clients only. Acknowledged writes that raise no floor and replace no copy gave 163,741 violations of monotonicity.
A wrong last byte in one key of 5,000 gave 135 wrong values. Unit tests split a page's reply at every byte, and compare the scores of whole pages with those of single keys.

## Result

774188c and db74d4ed alternated on 32 idle cores, each lowering its load after a miss until three runs in a row passed. [Performance](../../docs/reference/performance.md#one-machine) has the runs.
The highest load that held 99.999% was 3M reads/s for 774188c and 4.5M for db74d4ed. e57a05d2 had already held 4M twice, so the changes above account for little of that gain.
Their gain is at 6M, which went from 0% to 99.81% and 89.4% with three gateways per region. **The target is missed.** In the better run, all late reads came in the 3 s after the restart.
The third gateway's gain is not separate from the heap floor's. Four gave 21.6% in one run, probably because each further gateway adds messages and lowers the others' hit ratio.
At 5.5M and 6M, with the host withholding under one core, some gateways stayed behind for many seconds, mostly with late answers and not refusals. That was not traced, so I9 is not shown for a saturated machine.

At 84f4781c and its successor, two runs at 6M without `host_cores` had about 0% fresh, while the host withheld 7 to 15 of the 32 cores. So that setting has no clean comparison at 6M.
Neither 30M items nor stalls were run at this load.

## Roofline

| Role | Least cost, estimated | Cores at 6M | Measured |
| --- | --- | ---: | ---: |
| Gateways | 400,000 messages/s each way at 6 µs a pair; 0.15 µs per key; 0.4 µs more for the third that no copy answers | 4.1 | 12.4 |
| Generator | The same messages; 0.3 µs per key | 4.2 | 9.8 |
| Nodes | 2M keys/s at 0.4 µs; 450,000 records/s at 0.3 µs | 0.9 | 3.0 |
| Log and origin | Not estimated | | 2.2 |

Three to six cores were idle in the runs with missed reads too; the cause was not traced. The next step is the gateway's RESP path: after a page's first miss, each later hit also gets an operation of 384 bytes,
an index entry and two copies. Those functions are about a tenth of the profile. Huge pages for the Go heap were not tried.
