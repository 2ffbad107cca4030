# A review of hedges, dispatchers, the near cache and the sidecar

A [late hedge](../defects/routing/late-hedge-answers-another-key.md) had passed every test, so a model tester who wrote none of this code looked for its kind. It found no wrong answer.

## By reading

| Edge | Why it holds |
| --- | --- |
| A late, duplicate or cancelled attempt | Only three methods and `endAttempt` change an operation's references, and request IDs never repeat on a link. |
| A read that joins a fill from before a write | The floors must be equal, and an acknowledgement raises the key's. |
| A write's copy, whose `as_of` is its `written_at` | Both origins report the record's own index, not its commit's last. |
| A sidecar's first floor | A node raises a strict read's required `as_of` to a head that followed it. |
| Floors and copies across dispatchers | One mutex for each slot covers both, and the copy changes first. |

On the native protocol, a gateway can send the replies to two concurrent reads of a key in falling order. The Go client and the sidecar expose no order between such reads.

## On real processes

Values named their key and write, and had up to 100 kB. Go clients with and without gateways and a near cache gave half of their calls a deadline of under 60 ms. RESP pipelines and HTTP batches went to nodes, gateways and sidecars.
Each answer was checked for its bytes, the 2 s bound, its node's and connection's earlier versions, `STRICT`, `MINVERSION` and the client's own writes. The build drew its number of dispatchers at random every 50 ms, because this load would use one.

| Run, on four contended cores | Faults besides stalls of 20 to 320 ms | Answers |
| --- | --- | ---: |
| Regions 40 ms apart | Pauses of up to 3 s, restarts of sidecars and gateways, wiped nodes, partitions | 358,000 |
| The same under the race detector | The same | 112,000 |
| Two shards, plain invalidations, 100 ms | The same | 294,000 |
| Five nodes a region, 150 ms | Wiped nodes | 513,000 |
| Lists, and 100 kB in a fifth of the values | Restarts | 724,000 |
| Lists | Pauses, restarts, and 11 new logs | 999,000 |
| Lists and 100 kB, under the race detector | Those of the first row | 84,000 |

None broke a promise, and the detector found no race. A build whose reads raised no floor gave 50 violations in 25 s. All runs used the simulated origin, without TLS.

## Gateway weights

Thirty Go clients and thirty go-redis cluster clients each read 20 keys a second through three gateways, at 84096c5a. Stalls took 20 to 500 ms, for about 30% of 10 s.

| Stalling | Runs | Result |
| --- | ---: | --- |
| One gateway, Go clients | 6 | Its share was at most 1% from the second or third second, and back 7 to 14 s after the last stall. The busiest had 52% to 69%. |
| The same, cluster clients | 2 | **It had none from the fourth second,** which is the verdict plus their refresh interval of 2 s. They were back after 9 to 10 s. |
| The same, without `ClusterStateReloadInterval` | 4 | **They never left.** go-redis replaces a closed idle connection without an error, and so without a refresh. |
| One gateway, while the host stalled the others too | 1 | It returned after 4 s, and for one second a single gateway had all reads of the Go clients. |
| All three | 3 | One had up to 86% of the reads, and over 80% for at most 4 s in a row. The shares were back within 10 s for Go clients. |

Every weight was 1 at the first stall.
