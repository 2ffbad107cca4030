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

## From 24 minutes

`.ci/run` had grown to 1,434 s on two workers of 16 cores: `race` 737 s, `mutants` 624 s, `plain` 499 s and `fleet` 289 s. The figures below
are single runs beside other builds, at load averages of 30 to 180.

| Change | Its own effect |
| --- | --- |
| `t.Parallel` in 36 more tests of the PostgreSQL connector whose subtests were already parallel, and three tests per core instead of 6 to 8 in all | With the next row, 165 s on six cores. With 24 at once but those 36 still serial, 428 s, partly beside the other run. |
| Copying the data directory from memory | A copy takes 0.06 CPU-seconds and `initdb` 0.54, for about 500 servers in each of two stages. |
| One executable per package for 692 of the 711 mutants | 197 s and 1,380 CPU-seconds on 16 cores, instead of 624 s and about 4,000. |
| `t.Parallel` in the slowest tests on virtual time, and in the store's | Under the race detector, the log took 304 s and the store 283 s on 16 shared cores, and had taken over 600 s each on six. |
| Four workers of 8 cores, stages of their own for the connector and the model, and the slowest packages first | On 8 cores each, `plain` took 336 s and `model` 469 s. The whole run was not timed. |
| `-short` skips the tests of over 0.7 s | 43 s of the 215 s that its tests took. |

A plain copy of a data directory would have made every server a clone of one cluster, and tests of "another system" would have passed for the wrong
reason. The copy therefore replaces the identifier in the control file and in the WAL.

A mutant's function is appended to its file under another name, and the original calls it if the mutant is selected. Putting both bodies into one `if` was
rejected: in a nested block, `x, err :=` shadows a named result instead of assigning it. The first version built one package at a time, and its waiting
subtests held most slots. The stage now ends with three mutants that are caught only by a 2-minute timeout. It keeps one mutant per core, because
`databaseReplicas/gapNeedsANewStream` survived once at the lowest priority beside a load of 90. It was caught in 12 of 12 runs at normal priority.

The first plan failed. With the connector, the model and the newly parallel packages all starting together in `plain`, on six cores, five of the
connector's tests missed deadlines, and one schedule's fleet did not start within 90 s. Two more failed under the race detector at three tests per core.
The connector and the model therefore have their own workers, the connector runs two tests per core, and packages that only compute run at a lower priority.
That costs about two minutes of the whole run. One failure under that load was a real defect: the origin ignored a second address whose login took over 250 ms.

Tests that need real concurrency, such as the store's readers, stay serial so that their goroutines have cores.

| Option | Result |
| --- | --- |
| `GORACE=clear_shadow_mmap_threshold`, or `GOGC=400`, for the log's seeds | No gain: 11.8 and 11.9 CPU-seconds against 11.4. |
| One process per seed under the race detector | 63 CPU-seconds instead of 77 for eight seeds. Not built, because it needs a runner that merges their output. |
| Data directories on tmpfs | Not built. A copy took 0.069 s there and 0.064 s on ext4. For a whole stage, it would also hide the executable from the test of resident file pages. |
| Injected clocks | Not built. The slow in-process tests already run on virtual time, and compute. The others wait for PostgreSQL or for other processes. |

### The whole run

These are single runs on 32 idle cores with empty caches, in seconds. The second still misses 15 minutes by 32 s.

| Run | Before the other stages | `race` | `model` | `mutants` | `postgres-race` | `fleet` | `plain` | `kubernetes` | `postgres` | Total |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Stages alone | 164 | 584 | 362 | 389 | 399 | 274 | 271 | 208 | 181 | 970 |
| `compile` and `build` during the installation | 192 | 492 | 370 | 360 | 333 | 307 | 239 | 194 | 166 | 932 |

The guess was 885 s, but compiling took 134 s and outlasted the installation's 88. The workers are now evenly loaded, so a further gain needs less work, or the
use of the idle cores of `kubernetes`, `patroni` and `fleet`. The store and the log set the time of `race`, at over 460 s each.

### The stall of four seconds

All writes of the stock clients' outage test timed out together in two of three runs of `plain`. The cause was not reproduced. The best candidate is the disk:

- A sync of 100 bytes waits for nearly the whole of a concurrent flush: 37, 72 and 122 ms beside 128, 256 and 512 MB.
- The machine starts to flush at 12 GB of dirty pages, or after 600 s. At that rate, 12 GB takes 3 s.
- Each mutant left an archive of 8 to 14 MB for its test package in the build cache, and `plain` started about two minutes after the last one.

The store's memory tests are unlikely. They ran six times beside a probe that synced every 50 ms, and its longest delay in 40 minutes was 0.47 s.

### The short run still misses 5 minutes

It took 483 s on two cores of that saturated machine, and was not timed on an idle one. Before the new skips, the build's action graph showed 371 CPU-seconds for
the compiler, 53 for the linker and 44 for vet, of 705. go-redis takes 39, rueidis 22, and each small package that imports one of them about 3.
Skipping more tests cannot close the gap. The next step is to move `bench`, `examples` and the stock clients' tests out of `./...`.

### Where the short run's CPU time goes

These are single runs of `taskset -c 30,31 go test -short -debug-actiongraph=FILE ./...` in a fresh clone, with an empty `GOCACHE`, downloaded modules and PostgreSQL 15.
The machine's load average was 170 to 520, and other processes also ran on those two cores, so only the CPU seconds can be compared. Every test passed.

| Part, CPU seconds | 01360d64 | 8f8b6c99 |
| --- | --- | --- |
| Compiling Lodestar's packages and their tests | 251 | 234 |
| Compiling dependencies | 191 | 179 |
| Linking 91 test executables | 78 | 76 |
| Vet | 62 | 55 |
| Compiling the standard library | 60 | 54 |
| Compiling Pebble's zstd, which is C | about 22 | about 19 |
| The tests, and the `go` command | about 197 | about 151 |
| All: user, system | 680, 181 | 608, 160 |
| Wall time, s | 702 | 507 |

**The build alone is about 620 CPU-seconds, or 310 s of two cores, so on that machine no choice of tests meets 300 s.** The second commit changed no compiled code
to speak of, so the 7% between the build's columns is noise.

| Attempt | CPU seconds | Result |
| --- | --- | --- |
| Skipping 44 more tests, those of over 0.75 s, and each simulation's second seed | About 45 saved; the packages' test times fell from 238 s to 189 s | Kept. The run without `-short` is unchanged. |
| Looking for repeated builds of the executable | 0 | There are none. Only `test/fleet` builds it under `-short`, with the flags of `go test`, so that is one link. |
| Moving go-redis and rueidis out of `./...` | About 140 by the graph: 52 and 31 to compile them, and 5 in each of 11 packages that use a type of go-redis | Not built. It takes `bench`, `examples/go`, `verify/compatibility` and `verify/pgmodel` with it, so the command would no longer cover every package. 630 would remain. |
| redigo instead of go-redis in `bench/reads`, which sent two commands with it | About 5 by the graph | Kept. `bench/bulk` would save as much, but needs a parser of `INFO`. |
| Skipping eight more simulations, 18 of the in-memory connector's 20 conformance checks, and eight RESP tests that wait 0.5 s | With a warm cache, those packages took 9.2, 18.2 and 9.5 s before, and 7.2, 1.3 and 4.8 s after | Kept. A test that waits holds one of the two slots of `go test`, so it idles a core. |
| Skipping the PostgreSQL tutorial | None in wall time | Not chosen. It runs beside `region-wipe`, which is longer and ends the run. |
| Dropping kin-openapi and chromedp, which one test package needs each | About 11 each by the graph | Not built. The OpenAPI file and the status page would lose their tests. |
| `CGO_ENABLED=0`, which selects Pebble's zstd in Go | About 20, and shorter links | Not chosen. A module cannot set it, so the README's command would need it. |

The wrong guess was that compiling put the target out of reach. On an idle machine, a646cd26, which has only the first attempt, took 305 s, with 469 s of user and 94 s of system time:
a busy machine makes the same work cost a third more CPU time. That is one run, in which the test that matches mutants to the source failed on an outdated mutant.

With every kept attempt, a fresh clone of c6a44b8b took 341 s, with 536 s of user and 103 s of system time, while the load average fell from 80 to 10. All 91 packages with tests passed.
That commit was not timed on an idle machine, so **no run has yet met 300 s**.
