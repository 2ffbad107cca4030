# What the fixes cost

The release 1b1f8b8 and c87de26 ran in turn, three times each, alone on 32 AMD EPYC cores.

```sh
lodestar verify --scenario region-wipe
go run ./bench postgres --repeats 1 --postgres-items 300000 --postgres-only Through
go run ./bench reads --repeats 3 --items 1000000 --no-reads-peers --reads-write-rate 0 --reads-core-counts 1 --reads-only depth
```

| Figure | 1b1f8b8 | c87de26 |
| --- | --- | --- |
| `region-wipe` | Passes three times | Passes three times |
| Writes to PostgreSQL per second | 11,811, 10,475, 12,679 | 5,264, 5,256, 5,416 |
| The origin's CPU time per write, µs | 74.7, 76.7, 67.7 | 109, 108, 109 |
| Pipelined `GET` on one core, Zipf, M keys/s | 1.75, 1.66, 1.89 | 1.77, 1.98, 1.75 |
| The same, uniform | 1.66, 1.58, 1.78 | 1.75, 1.84, 1.73 |

Writes to PostgreSQL lost 55% of their rate. Each write group now checks its table's definition and its own effect; no run separated those costs. Reads are within the spread of the runs.

## With the later fixes

The same commands, with fdb933c. The host delayed the starred runs: their cores waited for 1,400 to 2,100 s in all, and those of the others for at most 72 s.

| Figure | 1b1f8b8 | fdb933c |
| --- | --- | --- |
| `region-wipe`; no run violated a promise | Passes, fails\*, fails\* | Passes, fails\*, passes |
| Writes to PostgreSQL per second | 12,493, 3,892\*, 9,832\* | 3,884, 1,088\*, 3,609 |
| Pipelined `GET` on one core, Zipf, M keys/s | 1.92, 0.97\*, 1.28\* | 2.08, 1.28\*, 1.85 |
| The same, uniform | 1.78, 1.01\*, 1.31\* | 1.84, 1.10\*, 1.75 |

In the undisturbed runs, writes to PostgreSQL have lost about 70% of their rate. The failed `region-wipe` of fdb933c, which was delayed most, had a window with 18% fresh reads.

## With the last fixes

The same commands, with 8017c86. No run's cores waited for over 3 s in all.

| Figure | 1b1f8b8 | 8017c86 |
| --- | --- | --- |
| `region-wipe` | Passes three times | Passes three times |
| Writes to PostgreSQL per second | 12,754, 11,362, 12,254 | 3,794, 3,488, 3,605 |
| The origin's CPU time per write, µs | 70.3, 74.7, 70.5 | 139, 144, 137 |
| Pipelined `GET` on one core, Zipf, M keys/s | 2.02, 1.96, 1.93 | 1.96, 1.93, 1.90 |
| The same, uniform | 1.74, 1.74, 1.68 | 1.89, 1.73, 1.77 |

Writes to PostgreSQL have lost 71% of their rate. The ranges of the reads overlap.

## The fixes of overload, eviction and the origin's memory

Three alternating runs on 32 cores, against e8156078. The first two rows give each run's median.

| Figure | e8156078 | With the fixes | Measured at |
| --- | --- | --- | --- |
| `MGET` through a gateway of 4 cores, M keys/s (`bench gateway-cores`) | 1.84, 1.85, 1.94 | 1.87, 1.88, 2.08 | 4d9816d5 |
| Start to warm with 9M entries, s (`bench recovery`, 4 cores) | 1.67, 1.57, 1.69 | 1.64, 1.53, 1.74 | 5eaf7300 |
| Uniform writes through Lodestar to PostgreSQL, per second (`bench postgres`) | 90,584, 105,491, 106,169 | 120,090, 84,260\*, 81,747\* | 30781557 |

\* The run's cores waited 23 to 26 s in all for the host; the others' waited at most 7 s. That row therefore shows neither a cost nor its absence.
The store's own benchmarks did not finish within their run's timeout, so the cost of the new eviction for one insert is not measured.

At ddc1ebbd, again in three alternating runs:

| Figure | e8156078 | ddc1ebbd |
| --- | --- | --- |
| A spike of 1 MB reads at five times a gateway's link, on 40 nodes: answered in its last 2 s | 0.1%, 1.1%, 1.1% | 32.0%, 29.9%, 29.9% |
| The last refusal after it, s | 5.5, 2.1, 1.8 | 0.6, 0.2, 0.4 |
| A running origin's peak memory under 180 transactions of 17 MB, MiB | 3,080, 3,189, 3,180 | 1,288, 1,267, 1,257 |
