# Mutation tests

## Problem

The design's model shows that each of 37 rules is necessary. It does not show that the code has them, or that a test would notice
if a refactoring lost one. The code also has rules that the model lacks: chunk fences, existence filters, invalidation holds, hot
copies, reply order, permits and rejoin.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
| --- | --- |
| A switch or build tag for each rule | It puts a way to disable safety beside every rule, and a branch on the hit path. |
| Generic operator mutation | Thousands of builds, mostly of tuning code, and no link from a survivor to a rule. |
| Patch files | Their context lines break when a neighbouring line changes. |
| One unique substring for each edit, through `go test -overlay` | Chosen. A 0.1 s test finds a stale pattern, and a 4 s type check finds a replacement that a rename has broken. |

Each mutant names its test. Running the whole package instead (`-all-tests`) took 578 s against 264 s for about 160 mutants, at 5 and 6
in parallel on a shared, overloaded machine at the lowest priority; three mutants made some other test hang until its timeout. A later
run of the named tests took 451 s under heavier load. The cost is 17-23 CPU-minutes, nearly all of it compiling and linking.

## What survived

36 of the first 160 mutants survived their package's tests (tests were being added during that run, so this is a lower bound):
33 in `internal/cache`, 3 in `internal/changelog`. None survived in admission, the origin or RESP, which have seeded random tests with
an oracle. The cache's tests nearly always delivered either all records or none, so the states between were untested: a version
ahead of the applied index, a snapshot during replay, a hold that meets a chunk. The mock now delivers through a chosen index, delays
acknowledgements and replaces its log.

One survivor was equivalent and was removed: letting `observeLocal` see a hidden partition changes nothing, because such a partition
has no proof. The other 35 have direct tests. None revealed a wrong answer in the unmutated code.

These edits were not made into mutants, because another rule covers each:

| Edit | Covered by |
| --- | --- |
| Keep a dropped partition's proof | The partition is empty, and later entries are at or past a floor that includes the proof's head. |
| Finish a snapshot across a change of epoch | Its offset precedes every entry, and a snapshot of another log is ignored. |
| Load a snapshot from before the trim point | The subscription gets a gap. |
| Drop the applied index from `getFloor` alone | Each record raises the floor too, so `floorIncludesApplied` removes both. |

## A failing test is not always a catch

Reading the assertion that caught each mutant found wrong reasons, so `-v` now prints it.

- `ReadOnlyLeaseBased` was "caught" because `ForgetLeader` stops working with leases and no leader was elected. The mutant now lets a
  leader answer without a round, and the test sees a stale head.
- Advancing `through` before the records broke a dozen unrelated tests, because it also raised the floor. The mutant now publishes
  only the proof early, and the test reads from a waiter's callback between two records.
- `fenceSeesReplies` failed only a counter. A wrong answer needs a strict read that keeps the fill alive past the acknowledgement.
- A RESP mutant dereferenced nil. The runner treats a runtime error or a timeout as its own failure.

`proofBeforeLookup` is a race. Its mutant yields between the two loads, and its test also runs with `GOMAXPROCS=1`, where that yield
always runs the writer.

## Mutants that the name lease hid

The lease of a node's name made three mutants survive. Each rule is still needed: the lease only refused the reads of its test first.

| Mutant | Why it survived | What only this rule prevents |
| --- | --- | --- |
| `noInstallBeforeHead` | Its test withheld every head, and a node has no lease without one. | The map precedes the head and the owner lags. With a floor of 0, the restarted node returned version 1 after its earlier process had acknowledged 2. |
| `staleHasMaxAge` | Without heads, the lease also ends after `max_stale`. | Heads arrive and records do not, so the lease is renewed while the entry ages past `max_stale`. |
| `proofBeforeLookup` | The test's synthetic instants were outside the lease, so every read was a miss, which it accepts. | A read paired version 2 with the proof of version 3. |

The third test now ends with a read that must hit. That read showed that extending the lease was not enough: the instants also began before the
node was the name's only holder.

## Faults found

- By reading: one hit-path batch could return a hot copy of version 2 and then version 1 from the store for a repeated key, if a
  proof arrived mid-batch and the goroutine then stalled. RESP hid it; the native protocol did not. It has no test: it needs two
  preemptions at exact points.
- By reading: `--stale-families price` was accepted.
- By a seed input of `FuzzParseRow`: the origin accepted a row of unknown kind.

Each of the 17 fuzzers ran for 20 s on two workers without a further failure. Three ran again with an empty corpus or without
minimization, which had consumed their time. The store's fuzzer manages only 39 inputs in 20 s, since each is a long run against the model.
