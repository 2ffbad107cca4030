# Reads by family, hot keys, and the commands of Redis tools

## Problem

A trial as a shop's operator found that no metric had a family, that nothing named a hot key, and that `valkey-cli --stat` printed zeros.
The hit path answers a batch of keys with one atomic addition, and had to stay that cheap.

## Options for the counts

| Option | Cost | Result |
| --- | --- | --- |
| An exact counter for each family | A search for the colon and a map lookup for each key. Not built. | Finds no hot key, so sampling is needed anyway. |
| Every 64th key | Nothing to tune, but 10 refusals show as 0 or 64, and a page with a fixed layout can hide a family from a fixed stride. Not built. | |
| **A random offset, and an interval for each outcome that follows its rate** | 10.4, 11.7 and 12.1 ns for a batch of 1, 24 and 96 keys (`BenchmarkRecordHits`, on a busy machine) | Exact up to 2,000 reads/s of an outcome. One mechanism gives both the families and the hot keys. |

The sampler has no state in a reader, because a gateway's hit path runs on any number of goroutines. Each sample has the weight of the interval
with which it was drawn, so a change of the interval adds no bias.

Hot keys use Space-Saving in 16 sets of 8. A direct-mapped table with majority votes is simpler, but two of ten hot keys share one of 512 buckets in 9% of windows, by calculation.
The reported rate counts only the samples since the key entered the table, so uniform traffic lists no key.

## Labels

Any text before a colon is a family, so a label for each would be unbounded, and would show parts of keys to a `monitor` credential. The config file alone is
not enough: a sidecar has none, and `lodestar reload` adds a family without restarting the nodes. So a family is also learned from a read that finds a value.

## Effect on reads

`go run ./bench read-cost --no-reads-peers --items 300000 --repeats 2 --duration 1s`, five alternating runs on a 32-core AMD EPYC with other tenants. Thousands of keys per CPU-second, median and range:

| Load | Before | After |
| --- | --- | --- |
| `GET` at depth 32 | 1,509 (1,095 to 1,818) | 1,354 (1,123 to 1,704) |
| `MGET` of 24 | 1,269 (997 to 1,485) | 1,120 (1,046 to 1,383) |
| `LS.MGET` of 24 | 1,211 (886 to 1,453) | 1,174 (971 to 1,350) |
| Unpipelined `GET` | 65 (65 to 93) | 83 (67 to 99) |

Every median is within the other's range, but those ranges are too wide to show a change of 10%. A paired run of both builds exceeded its time limit and gave no figure.

CPU profiles of 12 s under one pipeline of Zipf `GET`s, on a saturated machine, bound the cost better. The recorder had 4 of a node's 368 samples (1.1%), and 6 of a gateway's 1,211 (0.5%).
Its estimates were 0.24% and 0.30% above the exact counts of 14 and 7 million hits.

## Redis tools

- `SCAN` stays an error, so `--bigkeys` does not run. A scan of one process's entries would make it work, but applications use `SCAN` to find all keys, and then `DEL`, which here deletes rows.
- `DBSIZE` counts the process's entries, as a node of Redis Cluster does. The origin's estimate would be multiplied by cluster clients, which add the nodes' replies.
- The slow log is checked only for replies that waited, so a hit pays nothing. Its threshold is 100 ms, because every write from another region takes over Redis's 10 ms.
- `CONFIG GET` was added because `--stat` asks for the number of databases first, and prints an error without it.
