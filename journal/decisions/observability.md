# Observability

An operator had metrics but no way to see whether the promises hold, and a fault run left only text. The audit, which is the referee of the
budget, was not among the metrics at all, and nothing measured the 250 ms of the main target.

Costs below come from a shared, loaded 32-core machine, three rounds each. Only the chosen designs were built; the figures of the others are
arithmetic from these.

| Operation | CPU time | Method |
| --- | --- | --- |
| `/v1/status` on a cache node, 446 bytes | 0.48-0.50 ms | TLS, kept connection, node pinned to one core, a request every 7-10 ms for 3 s, less the idle CPU time |
| `/metrics` on a cache node, 111 series, 14 kB | 2.6-3.0 ms | The same |
| Rendering the page: 400 nodes, 300 samples, 96 kB | 7.8-9.0 ms | `BenchmarkPageOf400Nodes` |
| One histogram observation | 37-38 ns | A loop around `Observe` |

## Where the page runs

| Option | Cost to a cache node | Why not |
| --- | --- | --- |
| Every cache node serves it | The serving node makes 400 requests a second and renders for each viewer: about 20% of a core, if a request costs the client what it costs the server | It disappears with the region that one wants to watch. |
| The browser asks each node | 0.05% for each viewer | Needs CORS and a route to every node, and has no history when opened. |
| The page reads `/metrics` | 0.3% at one scrape a second | Six times the cost, and no reason for a state. |
| **Its own process, polling `/v1/status`** | 0.05%, for any number of viewers | Chosen. It is one more process to run; `up` and `demo` embed it. |

Since it knows every process, it is also Prometheus's discovery endpoint. It answers 503 rather than a list without cache nodes, because
Prometheus keeps its targets after an error and drops them after a short list. It remembers the cache nodes when all log replicas are down, which is
when the list matters most, and lists itself so that its own death raises an alert.

## One implementation of the plots

The server renders SVG with `html/template`. A report is then a file without a script, names are escaped in one place, and the geometry is tested in
Go. The browser only fetches the page again and patches the differences, which keeps focus and clicks. The price is 96 kB a second for each viewer at 400 nodes, and 0.75 MB of executable, which every
cache node reserves memory for.

The screenshots changed these things:

- In the first one a region had no name: `daemon.Start` did not store its options, so `/v1/status` gave empty names.
- Healthy regions all lie at 100% and hide each other. Widths of 5, 2.2 and 2.2 with dense dots hid the gap of a dead region; 7, 3 and sparse dashes show it.
- Three plots were not enough. The Go client leaves a dead or warming region, so the nodes' shares stay at 100% and the restart looked like noise: the
  warming region's local share came from 6 reads a second. A fourth plot, client reads by region, shows the load move and return.

The fresh share has a logarithmic scale, since 99.9% and 99.99% are 0.08 pixels apart on a linear one. Shares round down.

## Latency without timing hits

A hit has no queue inside the node, and timing it would add a clock reading and 37 ns on shared counters. So only reads that a turn answers are timed, with the
turn's own clock reading. "Not fresh within 250 ms" is then stale + refused + the histogram's count above 0.25. Time in the kernel's socket buffer is invisible, so
a node that is short of CPU looks better here than to its clients.

## Alerts

- The budget alert uses the audit's rejections, not `peak > budget`: after `lodestar budget` lowers the limit, the last 30 s would exceed it falsely. `increase()` misses a
  rejection before the first scrape, hence the second clause.
- `lodestar_ready` is read in a turn. Gauges that a stuck loop has stopped updating would otherwise report a healthy proof age forever.
- Real delays would make a live test take half an hour. The test divides every duration in the shipped files by 20 and takes 72 s; `promtool` checks the real durations.
- That test failed at first with no target at all. Prometheus 2.42 got 401 from discovery until `authorization` had an explicit `type: Bearer`, although that is the
  documented default.
- Grafana was not available, so the dashboard's queries are tested and its layout is not.

## Logs

The rate limit is by call site, not by message: `net/http` puts a peer's address in the message, so a table by message would grow without bound and limit nothing.
