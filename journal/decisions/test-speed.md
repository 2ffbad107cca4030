# The short test run, and CI's parallel stages

## Problem

The README's test command took 38 minutes on two cores, and one of 1,627 tests checked `testing.Short`. `.ci/run` took 20 to 22 minutes
on 32 idle cores. The targets were 5 and 15 minutes, without deleting or weakening a test.

Every figure below comes from a 32-core AMD EPYC on which other builds and tests kept the load average mostly between 35 and 110. Most are single runs.

## The short run

The first guess was that the tests are the cost. After the fleet, PostgreSQL and simulation tests had gates, the compiler was:

| Two cores, empty build cache | Wall time | CPU time |
| --- | --- | --- |
| Compiling, vetting and linking alone (`-exec /bin/true`) | 253 s | 482 s |
| With the tests of under 1.15 s | 326 s | 593 s |
| With the tests of under 0.9 s, and other changes of that hour | 336 s | 563 s |

The target is thus missed by 12% under that load. A `-toolexec` wrapper attributed 428 CPU-seconds: 345 to the compiler, 47 to the linker
and 35 to vet. go-redis alone takes 44 and rueidis 24, and even a small package that imports go-redis takes 4.

| Step | Sum of the packages' test times |
| --- | --- |
| Gates in the shared helpers, and one to four seeds per simulation | 226 s |
| Skipping most tests over 1.15 s, and the front ends' second pass on blocking sockets | 134 s |
| Skipping those over 0.9 s | about 115 s |

| Option | Result |
| --- | --- |
| One gate in each shared helper | Chosen, for fleets, PostgreSQL servers, the browser and other languages' clients. A new test is then skipped by default. |
| Build tags, or separate modules for `bench`, `examples` and the stock-client tests | Not built. They could save the compile time of those clients, about 50 s of wall time, but `./...` would no longer compile or list that code. This is the next step if compilation grows. |
| `-vet=off` in the README's command | Not chosen. It would save up to 17 s, and make the command unusual. |
| Injected clocks | Not built. The long waits that were read depend on the kernel's socket buffers or on PostgreSQL's clock, which a test clock does not move. None is on CI's critical path, so `-short` skips them. |
| Several packages under `test/` | Not built. The fleet tests already run in parallel. Each package would link the executable again, and the limit on concurrent fleets would no longer be shared. |

Moving the fleet tests out of `cmd/lodestar` hid the executable's sources from Go's test cache, so a changed command could get a cached pass.
The tests now open those directories, which the cache records, and CI passes `-count=1`.

## CI

One run of the serial script took 25 minutes and 12,600 CPU-seconds, which is 6.5 minutes of 32 cores. Each stage ended with one package and idle cores.

| Step | Wall time | CPU time | Critical path |
| --- | --- | --- | --- |
| Installation, lint and builds | 185 s | 5,350 s with the next two | |
| `plain` | 383 s | | The PostgreSQL origin. Its 38 tests with parallel subtests ran one at a time for 198 s. The fleet tests took 266 s. |
| `isolation` | 33 s | | |
| `race` | 372 s | 3,200 s | The same package; then the log, at 205 s. |
| `mutants` | 470 s | 4,000 s | Two 2-minute timeouts that started last, and then a control run of over 2 minutes. |

| Change | Its own effect |
| --- | --- |
| Two workers of 16 cores take the stages from one queue | A stage's tail idles half of the cores instead of all. The fleet tests keep the 16 cores that the full chaos load needs. |
| `t.Parallel` in those PostgreSQL tests, and 8 servers at once instead of 6 | The first 25 had taken 104 s in series on 32 cores, and take 51 s on four. |
| `GOGC=400` for each mutant's build | 3.1 CPU-seconds instead of 5.1 for the cache node, and 5.8 instead of 8.5 for PostgreSQL, both with `-dwarf=false`. |
| The PostgreSQL mutants start first, beside the control run | Not timed alone. |

`-dwarf=false` gained nothing beyond the noise, and was dropped. `GOGC=off` saved another sixth, but leaves the memory of 16 compilers unbounded.

Running all stages at once on shared cores was rejected: `go test` sizes its parallelism by the core count, so each stage would oversubscribe
the others' timing-sensitive tests. Fixed lists of stages per worker would need rebalancing whenever a stage grows. `isolation` still runs alone, because disjoint cores do
not separate the disk, and a delayed sync excuses the model's refusals too.
