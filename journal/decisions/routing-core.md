# One routing core for clients, gateways and nodes

The nodes had their own versions of the router's rules: a second link state machine, three batching rules (forwards, other regions, admission and the origin)
and a second ranking of regions. They differed in ways that nobody had chosen. A node ignored whether a region was busy, and counted checks where the router discounted its own pauses.

| Option | Verdict |
| --- | --- |
| Nodes call `router.Router` over the native protocol | A lookup has five answers besides a value, and its link also carries transfers. Nodes of the first release could not be asked. |
| `Router` gets an interface for the protocol | An indirect call per key on the path whose CPU cost was already a miss, and fills would still need their rounds. |
| Both drive one package of state machines, `network/routing` | Chosen. Only this one was built. |

`Link` has the states, timeouts, backoff and stall detection, `Schedule` the message budget and rounds, and `Owners` the order of failover. Each user keeps its encoding and its
table of requests in flight. The router's is a ring from the oldest open request, which a node cannot use: one origin read of 30 s would pin it. Hedges, substitutes and the
detection of a silent region stay in the router alone. If 400 nodes pinged a region at each stall, each node there would get 400 pings at once.

Two rules were new. The first round after an idle interval leaves at once, as a node's forwards did. Between regions, rounds start only at the demand from which they save messages:
one per link and interval.

## Cost

`go run ./bench forward --items 1000000 --repeats 1 --duration 2s`, 825cc3f against 21d266b, four alternating runs on an idle 32-core AMD EPYC. Median (range).

| Keys/s offered | Thousand keys per CPU-second of the asking node, before | After | p99 in ms, before | After |
| --- | --- | --- | --- | --- |
| Forwarded, 15,000 | 71 (64-80) | 68 (66-73) | 6.2 (6.0-6.4) | 6.0 (5.8-6.4) |
| Forwarded, 200,000 | 324 (297-364) | 325 (317-341) | 16 (9-19) | 15 (12-19) |
| From 30 ms away, 15,000 | 61 (55-72) | 56 (54-64) | 37.0 | 37.0 |
| From 30 ms away, 200,000 | 252 (218-258) | 241 (240-254) | 83 (74-170) | 89 (78-105) |

Each new median is within the old range, but three of the four rates are 4-8% lower. The forwarding node made 7-11% more socket writes.
Sending for a fixed set of callers had not restarted the round's interval. With that restored, its writes fell from 1,171 to 1,093 a second (busy machine, medians of three); the old code made about 1,020.
