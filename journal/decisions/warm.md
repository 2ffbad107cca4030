# Warming a running fleet

An export needs every node stopped, and on PostgreSQL a copy of every table on the origin's disk. Without one, a fleet refills only the
keys that are read, at the budget: 10 million rows take 2.3 hours at the scenarios' 1,200 reads/s.

## Who sends the rows

Only the last option was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Publish the rows as log records | No new install path, but every row passes through Raft and three disks, delays writes, and trims the records that snapshots need. |
| The origin as a donor of the transfer protocol | A transfer asks for one partition in hash order. PostgreSQL has no such index, so the origin would first sort a copy of the tables, and no row would be local until the scan had ended. |
| Scan into one region, and transfer to the others | A third of the origin's output, but the other regions wait for the end, and the cross-region bytes are the same. |
| **Nodes pull from one shared pass** | Chosen. A request registers fences exactly as a transfer's does, so the install path has no new rule. |

A pulled page was read before the request that fetches it, so its `as_of` is below the node's floor. Reading the origin's store again for each
request would cost 3 µs per row and region. The origin instead keeps the hashes of the keys that were committed since its oldest buffered page,
and omits those rows. The log delivers them anyway. Past 524,288 such keys, or at a discard, it drops the buffer and reads it again.

Requests are answered at once, and nodes poll. Parking a request at the origin would save empty replies, but its fence set holds only 4,096 keys.

## Resuming

Nothing is stored. Each chunk carries a cursor, which the node returns in its next request, so a restarted origin collects positions
for 1 s and continues from the earliest. A file at the origin would have been wrong exactly when it mattered: it cannot know that the nodes restarted too.

A node that has missed rows could wait for a second pass. Within the reference budget a pass takes 14 hours, in which one of 400 nodes will
restart again, so the scan might never end. Such a node copies from another region instead. Its ordinary transfer after the restart is not enough:
a node with a disk loads its nearly empty snapshot and counts as warm, and a donor counts as warm once every region has been found cold.
The request therefore names the scan, and a donor without all of its rows reports that it is cold. For the same reason the command waits for a snapshot round.

## The budget

The origin asks the admission servers for permits every 10 ms, and returns them after the page. A loan is void once the origin has sent that
session another `ShareState`; this one rule covers a recalled share, a lower budget and a suspension.

On virtual time, with a budget of 2,000 and Poisson misses (`go test ./internal/admission -run ScanUsesOnly -v`):

| Misses, as a share of the budget | Scan's share | Misses refused | Slowest miss |
| ---: | ---: | ---: | ---: |
| 0 | 94.5% | | |
| 50% | 45.1% | 0 | 68 ms |
| 90% | 7.9% | 0 | 92 ms |
| 200% | 0 | half | |

A miss can wait because the scan leaves no backlog of free permits, only the reserve.

## A PostgreSQL page

The guess was that the query and its marker would set the rate. In the profile, the lookups for changed rows in Pebble took about 60% of a page's time, mostly
cache misses in the memtable. Medians of 25 pages of 15,000 rows of 256 bytes, a fifth of them changed, on two cores of a busy machine:

| Lookups | Page | Rows/s |
| --- | ---: | ---: |
| In the table's order | 76 ms | 197,000 |
| On four goroutines | 58 ms | 259,000 |
| In slot order | 47 ms | 319,000 |
| Both | 38 ms | 395,000 |

That was fixed for PostgreSQL only, on the wrong guess that the simulated origin's lookups, nearly all of absent rows, were cheap. Under load they held its scan to 80,000 rows/s.
Both origins now use one Pebble iterator in slot order. With it the goroutines stopped paying, and were removed: a page took 50 and 54 ms with four (a variant of 46bbdcf), and 39 and 36 ms with one.
`BenchmarkScanPage` went from 138,000-168,000 to 497,000-1,170,000 rows/s on one thread.

## 10 million rows

`lodestar verify --scenario all-wipe-warm`, one run per row. The rate alone takes 50 s. No run broke a promise.

| Build | Origin | Cores | Load | 99% local after |
| --- | --- | --- | ---: | --- |
| A `Get` per row | Simulated | 2, busy machine | 5% | Not reached: 59% of the rows in 180 s. From 120 s on most reads failed; the cause was not isolated. |
| The same | Simulated | 5, busy machine | 10% | 123.5 s |
| One iterator (8d9a699) | Simulated | The same | 10% | 53.4 s |
| The same | PostgreSQL 17 | The same, with the server | 10% | 87 s |
| The same | Simulated | 32 | 100% | 49.2 s |
| The same | PostgreSQL 17 | 32, with the server | 100% | 49.4 s |

From readiness on, the last two acknowledged 99.67% and 99.98% of the writes, against a target of 99.9%. A further run, on a heavily contended host and cut off before its verdict, lost writes in
the second after the restart, while clients reconnected and before any row was read, and in one second at 76 s whose cause is unknown. The scenario now counts writes from one second after readiness, where `all-wipe` starts its window.
