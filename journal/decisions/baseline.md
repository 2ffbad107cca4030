# The baseline

The baseline is **0306a5e** (`0306a5e15f5e2bf942789fd5d3cc5ed0a6f45c30`), the first commit that meets every target below. It met
them in all three runs. So did 45a6b93, 49 commits later. Later versions are measured against the baseline, so keep these commands
working.

## Method

```
go build -o bin/lodestar ./cmd/lodestar
time bin/lodestar verify --scenario baseline
bin/lodestar verify --scenario baseline-invalidations
bin/lodestar verify --scenario stampede
bin/lodestar verify --scenario late-fill
```

The hardware was one otherwise idle virtual machine on a shared host: 32 AMD EPYC cores, 125 GiB, Go 1.26.8. The fleet and the load
generator shared it. The two commits ran alternately, three times each, with no warm-up, and no run was discarded. The four scenario
files and their defaults are the same in both commits.

`baseline` has 3 regions x 4 nodes, 60 ms apart, with 1M items preloaded and an origin budget of 1,200 reads/s. The load is 15,000 key
reads/s per node, in pages of 8 items x 3 families at Zipf 0.99, and 4,500 writes/s with the same skew. Every cache node of r1 is
killed and wiped, and restarted 10 s later. The figures cover the 60 s from the launch of the restarted processes.
`baseline-invalidations` is the same with `--log-inline-limit 0`.

## Targets

Each cell lists runs 1, 2 and 3. The worst is bold where they differ.

| Scenario | Measure | Target | 0306a5e | 45a6b93 |
| --- | --- | --- | --- | --- |
| all four | Promises violated | 0 | 0, 0, 0 | 0, 0, 0 |
| `baseline` | r1's reads fresh within 250 ms | >= 99.9% | 100%, 100%, 100% | 100%, 100%, 100% |
| `baseline` | Writes acknowledged, all regions | >= 99.9% | 100%, 100%, 100% | 100%, 100%, 100% |
| `baseline` | Time until 99% of r1's reads are local | <= 30 s | **2.0**, 1.8, 1.9 s | 1.8, **1.9**, **1.9** s |
| `baseline-invalidations` | Origin use | >= 90% | **98.29%**, 98.30%, 98.34% | 98.36%, **98.30%**, 98.35% |
| `baseline-invalidations` | Writes acknowledged, all regions | >= 99.9% | 100%, 100%, 100% | 100%, 100%, 100% |
| `stampede` | Origin reads for 50,000 simultaneous reads | 1 | 1, 1, 1 | 1, 1, 1 |
| `late-fill` | Late fills rejected, of 3 | 3 | 3, 3, 3 | 3, 3, 3 |

Every `stampede` run answered all 50,000 reads. Every `late-fill` run rejected one fill each for an overwritten, a deleted and a
created key, on real processes.

## Other figures

`baseline`: r1 offered 3.6M reads in each run, and none was late, stale, refused or failed. The origin had no reads.

| Measure | 0306a5e | 45a6b93 |
| --- | --- | --- |
| r1's local share over the 60 s | **98.97%**, 99.04%, 99.04% | 99.05%, **99.03%**, 99.03% |
| r1's p99.9 | **79.2**, 64.2, 64.7 ms | 68.7, **70.3**, 69.2 ms |
| Greatest staleness of a fresh read, whole run | **54.3**, 37.5, 39.0 ms | 36.5, 36.2, **36.6** ms |
| CPU time of the command and its children | 707.5, 646.0, **709.0** s | 452.6, **503.0**, 463.0 s |

The CPU time is user plus system time over about 81 s, and includes the load generator and the checker. Its median is 35% lower at
45a6b93, but the host's contention was uneven. Over the four scenarios, the virtual CPUs waited for the host for 522, 502 and 225 s in
the runs of 0306a5e, and for 7, 513 and 8 s in those of 45a6b93. The second runs had a similar wait and differ by 22%.

`baseline-invalidations`, all regions: 10.8M reads in each run, none stale or failed. Refusals are expected here.

| Measure | 0306a5e | 45a6b93 |
| --- | --- | --- |
| Fresh within 250 ms | 85.76%, 85.75%, **85.67%** | **85.82%**, 85.87%, 85.82% |
| Whole pages | 3.75%, 3.77%, **3.70%** | **3.79%**, 3.83%, 3.82% |
| Worst second | 82.51%, 82.52%, **82.28%** | **82.49%**, 82.65%, 82.53% |
| Refused reads | 1,514,385; 1,514,748; **1,523,837** | **1,507,569**; 1,501,017; 1,506,215 |
| p99.9 | 553.6, 566.2, **570.4** ms | 562.0, 549.5, **566.2** ms |
| Peak origin reads per second, whole run (budget 1,200) | 1,198; 1,199; 1,198 | 1,200; 1,200; 1,200 |

## Why the baseline is not an earlier commit

At b02b157, `baseline` already gave 100% fresh. But with `--log-inline-limit 0` the origin ran at only 12.8% of its budget, with no
refusal, and 99.7% of reads were fresh. Those figures are from an earlier run on a busy machine, not from the measurement above. The
node that sent a write cached its value, and other regions fetched it from there, so the mode did not exercise the budget.

0306a5e made a limit of 0 keep written values out of caches. The mode now exercises the budget as an origin whose change feed has no
values would. That is why its fresh share fell to about 86%. Any positive limit, the default too, keeps the write-through for large
values.
