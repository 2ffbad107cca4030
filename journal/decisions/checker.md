# The outside checker and its load

## Problem

The heaviest scenario offers 180,000 key reads/s and 145,000 writes/s for 130 s: about 42 million operations, on the machine
that also runs the fleet. The verdict must be exact, use only the clients' view and the origin's audit, and arrive within a minute.
All figures are from a shared 32-core AMD EPYC virtual machine with `GOMAXPROCS=4`, while other builds and tests ran.

## Checking: sweeps per key, no search

A general linearizability search was not tried. The fleet is not linearizable, and replies carry versions, so each promise is a
maximum over earlier replies for one key. Keys are hashed into 1,024 buckets; each key takes a few sorts and linear sweeps.

| History of 45M operations | Time |
| --- | --- |
| Skewed over 3M keys | 9.3 s |
| One key takes half of the reads | 22.1 s |

One run each. One key is checked by one goroutine, which explains the second row. A radix sort should shorten it, and was not built,
because 22 s is within the limit. The benchmark's peak resident memory was 7.6 GB, for two such histories in turn.

Every written value is unique, so an unacknowledged set is identified by its digest. Deletes have no bytes, so unknown deletes must
be matched to the versions at which a key was absent. The write of version v was sent before the first reply with v *or later*. That
bound rises with v, so a greedy match in send order is exact. The same bound replaces two rules that were planned separately: writes
respect real-time order, and no read precedes its write.

## Does it find real faults?

Besides 40 faulty histories and a comparison with a pairwise checker on random ones, four bugs were built into the real binary with
`go build -overlay`, and run with `lodestar verify --size small`. The unchanged binary passed both scenarios.

| Injected bug | Scenario | Violations |
| --- | --- | --- |
| Nodes skip 1 log record in 50 | baseline | staleness 39, durability 7, STRICT 8 |
| Nodes flip a bit in 1 record in 50 | baseline | durability 183 |
| Admission reuses a permit after 900 ms | crawler | budget 127; peak 62 of 60 |
| STRICT and MINVERSION are answered from memory unchecked | baseline, 6 RESP commands/s | MINVERSION 1, **STRICT 0** |
| The same | baseline, 90 RESP commands/s | MINVERSION 14, STRICT 14 |

The miss is a lesson: the first run checked 702 STRICT reads, but nearly all were the read-back, long after their writes. Only a read
that is sent within a few milliseconds of an acknowledgement, to a far node, tests STRICT, and that run had a handful. The RESP rate
should not shrink with the rest of the load.

## Load: one goroutine per call

Three schedulers wake each millisecond and start a goroutine for each call that is due. A worker pool was considered; the profile
put goroutine creation at 8% and stack growth at 9% of 1.6 cores, so it was not built. A record is 72 bytes without pointers. Times
in 32-bit microseconds would give 56 bytes, but would limit a run to 71 minutes.

`BenchmarkPeakLoad`, 130 s against a fake client. Every run sustained both rates.

| Run | Cores | Resident | Fresh | p99.9 |
| --- | --- | --- | --- | --- |
| Default `GOGC`, beside the checker's benchmark and a linter run | 1.7 | 5.0 GB | **99.25%** | 583 ms |
| `GOGC=25` | 1.6 | 3.7 GB | 100.0% | 77 ms |
| Default `GOGC` again | 1.8 | 5.0 GB | 100.0%, rounded; worst send delay 284 ms | 136 ms |

The first run would have failed a 99.9% target with no fleet at all. The first guess was garbage collection over a large heap. The
trace of the third run refuted it: marking took 40-65 ms at every heap size, since it scans 23 MB of stacks and not the history.
During that run the hypervisor stole 341 CPU-seconds in 132 s, so contention on the host is the likely cause; it is not proven.
`Score.MaxSendDelay` was added so that a report can tell a stalled generator from a slow fleet.

## Mistakes found by review

- A reply from another region also says `local`. Counting that source alone would score a dead region as 100% local, so the
  figure requires a node in the client's region.
- A burst first went through the Go client, which merges queued reads of one key. The nodes would have seen few of 50,000 reads.
  It now uses RESP connections to every node; 50,000 reads of a cold key cost one origin read.
- A pipeline first sent MINVERSION and then STRICT for one key. Reply order on the connection raises the second to the first, so
  a broken STRICT would have passed. Each pipeline now uses one of them.
- The read-back sample and the choice of large values used the same hash, so a small sample would have held only large values.
- The client stamps a refusal when it arrives, but may hold it while it tries another node. Only fresh answers now count from
  that stamp; others count from the call's return.
