# Independent check of the promises on PostgreSQL

A model that wrote none of the code listed the promises, read the connector and `origin/cdc` for edges, and recorded real fleets under faults.
Reading found five defects. The records found none.

## Defects

| Defect | Effect |
| --- | --- |
| [A standby's report during its promotion](postgres/postgres-report-during-a-promotion.md) | Markers counted on the former primary, although the standby was in `url` and promotable |
| [An error after a successful COMMIT](postgres/postgres-error-after-commit.md) | A refused write was applied, or a batch applied twice |
| [A filter in a table's first partition](postgres/postgres-filter-in-a-first-partition.md) | A row outside `where` stayed cached |
| [A batch into an empty table](postgres/postgres-batch-on-an-empty-table.md) | Its writes were `UNKNOWN`, or the origin panicked |
| [A condition after a change of type](postgres/postgres-condition-after-a-type-change.md) | `ERR` for a valid write, for up to 5 s |

Each is fixed, with a test that failed before. The recount of same-name standbys still [misses two cases](../decisions/postgres-standby-identity.md#independent-review-of-the-remainders) that the manual had claimed.
Both need a promotion outside `url`, which the guarantees leave to the operator.

## Method

Each run had three PostgreSQL 18 servers in `url`, and a fleet of two regions with four nodes of 60 MiB, two origin replicas, two gateways and two sidecars. All shared four cores of an overloaded machine, so the runs say nothing about speed.
The recorder and checker are outside the project, and import only the Go client. The oracle is a `test_decoding` slot on each server, joined across failovers by LSN. Its replay must equal a final `SELECT` of every table.
Every written value is unique. The budget is judged by `pg_stat_statements`, sampled every 20 ms, over each pair of samples within one second.

The seven families were a plain row, two filters, a second key on a partial unique index with soft deletes, a filtered list, a table for batches and conditions, and 40 MB of documents.
Two runs had two shards. Those and one more had a hash-partitioned list and `REPLICA IDENTITY FULL`. Three had a synchronous standby and no copies of the slots.

Twelve runs had 88 steps of one to three concurrent faults:

| Faults | Count |
| --- | --- |
| Promotion beside a running primary, with the origin cut off from the successor for 5 s; crash; switchover | 12; 10; 3 |
| Restart of the primary; stalled link to it; withdrawal and restart of a standby; cancel requests for 8 s | 2; 3; 7; 6 |
| Active origin killed, paused, handed over; inactive replica wiped | 17, 8, 5; 3 |
| Rewrites that change every value, and so a gap and a refill; `VACUUM FULL` and `CLUSTER`; `TRUNCATE`; a transaction of over 16 MiB; `warm` | 23; 6; 4; 9; 8 |
| Node restarted with its memory, killed or wiped, paused past a trim | 12, 5, 3 |
| Gateway killed, sidecar killed, either paused; log replica killed | 4, 3, 3; 3 |

Clients got 2,034,407 answers to reads, and 444,019 reads were refused or lost. Of 466,528 writes, 128,645 were acknowledged, 5,403 failed their conditions, 784 were invalid, 58,339 unknown and 273,357 refused.
Beside them, SQL committed 145,234 transactions, 51,815 of several rows. The origin committed 3,916 batches. Even without a fault, the overload and SQL's locks left up to half of the writes refused or unknown.

## Results

No rule was violated.

| Promise | Checks |
| --- | --- |
| 1. The budget holds in any second. The peaks were 1,824 of 2,000 rows, and 570 of 600. | 29,581 |
| 2. No read is 2 s stale, and none is marked stale. | 1,917,070 |
| `STRICT` shows each earlier acknowledged write and SQL commit. | 117,093 |
| `MINVERSION` holds, and a pipelined read shows its connection's earlier write. | 55,446 |
| 3. Versions never fall at a node, gateway or sidecar. | 1,775,135 |
| 4. An acknowledged write survives. | 127,980 |
| 4. A refused or invalid write, or one whose condition failed, was not applied. | 278,491 |
| 4. No write is applied twice. | 464,003 |
| 4. A version has one value. | 2,162,761 |
| A value was committed, and was the last of its key in a SQL transaction. That covers filters, second keys (324,622 reads) and lists (39,413). | 2,034,163 |
| Versions follow the order of commits, across gaps and failovers. | 464,747 |
| A connection's writes apply in order, unknown ones too; a read shows no later one. | 134,624; 1,536 |
| Only the rejected row of a batch fails. | 461,846 |
| A condition held just before its write; a failed one was false during its request. | 2,558; 1,945 |
| `If-Match` fails after a change that was reverted. | 1,224 |
| No read at the same node is older than the state that failed a condition. | 844 |
| After the faults, each server answers strict reads of 30 or more keys of each family. | Each run |

Another 244 reads returned the value of an `UNKNOWN` write that the successor lacked. All were in the runs without copies of the slots, were not `STRICT`, and began within 2 s of the promotion. The checker allows only those, and the manual now says so.

## Each check can fail

Every run also plants a violation of each of the 20 rules in a copy of its record, and requires that it is found. One run missed the planted order of writes, which had stayed within one batch; the plant now crosses a later write of its key.

| Real fault | Violations |
| --- | --- |
| `failover = "fenced"` beside a running former primary | 5,619 stale reads, 191 lost writes |
| A row outside a partial index deletes its key | 5,791 stale reads |
| A fill ignores a change during its query | 13 stale reads, and a version with two values |
| A condition takes no lock and awaits no marker | 8 wrong successes |
| A batch runs its rounds in reverse | 554 writes out of order |

The cancel requests did not expose the error after a COMMIT in the build that had it. Only the aimed test does.

## Not covered

- PostgreSQL 15 to 17, Patroni, `failover = "fenced"` with a real fence, client TLS, exports, `lodestar audit`, restores and `create-log`.
- JSON values, TOAST values, generated columns and triggers.
- A failed `If-Match`, since a version can rise without a change of the value.
- The budget counts returned rows, so it omits absent keys and the rows that a merge of partitions reads ahead.
- SQL's writers paused before each promotion until the standbys had their commits. Only Lodestar's writes were in flight.
- The refill's race with a partial index ran only at random, in the 23 steps with rewrites. It takes the path of any other miss.
- Refusals and latency were not judged.
- Some faults that are counted for the active origin may have reached the inactive one. [A later check](final-check-simulated-origin.md#postgresql) corrected the recorder's choice.

## A second check, of the fixes and of the omitted edges

Another model that wrote none of the code read the five fixes, and found each one right. It found no other error that can follow a commit, value of the report that depends on its order, or needed side effect that a plan can skip.
Reading found [two more defects](postgres/postgres-default-in-a-batch.md), both from a function that a batch calls. The following runs found none.
Each used one node and one origin in the test's process, on PostgreSQL 15 and 18, without faults or concurrent writers. Their code is not in the project.

| Run | Method |
| --- | --- |
| 18 kinds of DDL | Writes before and after each, on the same write connection unless it expired: types, modifiers, collations and domains of keys and values, and a replaced column or table. All had conditional writes, and 13 also batches, single writes and deletes. |
| 111 inputs of 48 types | A single, a batched and a conditional insert into an analyzed empty table must store the same value. The bytes of a read, plain and as JSON, must then meet `IFEQ`, and leave the value unchanged. |
| 6 variants of a table, with 1,200 writes and 50 attempted SQL transactions in each run | A copy of the table takes each write as SQL, which gives the expected outcomes and rows. After each step, `STRICT` reads of up to 44 keys must equal `SELECT`. |

The variants were the default, an index's and the full replica identity, row triggers, partitions with another order of columns, and a key with its own collation (ICU only on 18).
The writes had JSON and TOAST values. SQL moved children between parents and partitions, deleted and reinserted them, cascaded deletes and updates, rotated second keys in one statement, rolled back to savepoints, and truncated.
Two outcomes were allowed to differ: `UNKNOWN` for a delete that the trigger undid, and a refusal instead of an error for a duplicate whose key a later write of its group inserted. The budget was not judged.

## A third check, of the standbys and of a broken family

Another model that wrote none of the code read the report's new order against the promotion, the checkpoint and the restartpoint, and found it right. It broke the rule that the order serves:
[a standby can be promoted to an earlier timeline](postgres/postgres-promotion-to-an-earlier-timeline.md) than the primary's. That is fixed. Reading found no way to acknowledge a write that a promotable standby lacks, apart from that release; no load ran during these promotions.
The manual named the conditions of the two cases outside `url`, and now also their effect. They still have no test.

A mapped column was renamed in front of three origin replicas, as processes on PostgreSQL 18. One client repeated a miss, a write and a `STRICT` read of another family, about ten times a second.

| Phase | Requests | Refused or wrong | Changes of the active replica |
| --- | --- | --- | --- |
| 35 s after the rename | 933 | 0 | 0 |
| 45 s with a restart of each replica | 1,338 | 0 | 2: at the active one's stop, and its return as the preferred one |

Only the active replica fails `/readyz`, and an election does not use that. The chart's peer Service publishes unready addresses, and liveness uses `/healthz`, so no family is cut off. A rollout does wait, which is a known issue.

The commits on a default's operator, on the trim beside a copying standby and on an unanswered read's permit were read, and found right. The last takes the lease from the current kind of origin, so it waits 0.8 s instead of 2 s
if replicas are added in the very restart at which a single origin is paused and replaced by a copy. That was not reproduced or changed.

## A fourth check, of each way out of the set of standbys

Another model that wrote none of the code broke `standby_ack` again, with [a stale read and a lost write](postgres/postgres-incomplete-failover.md) on real servers. That is fixed. No load ran during those promotions, and no other model has checked the fix.

| A host stops being promotable | Result |
| --- | --- |
| The origin follows it | Broken if another host never streamed from it; fixed |
| Its run is awaited at another address | Broken for two hosts without a recorded run; fixed |
| A withdrawal, a confirmation, or its removal from `url` before `create-log` | Read only. Each is the operator's statement. |

Reading found no fault in a restart between two replies, in the end of a withdrawal, or in an origin replica with an older set. Two promotions to one timeline number take the path of the fix.
One case was not run: a standby that has the history of another promotion to the primary's timeline number can flush WAL that it cannot replay. It is in recovery, so reads are fresh, but its promotion would lose acknowledged writes. The guarantees leave that choice to the operator.

The third check's changed test is stricter: it keeps each case, adds three, and reverses only the expectation that was the defect. `TestPatroni` passed three times with that check's fix, and twice with this one.

## The records, repeated

Four records of d53a6fb0, with the corrected recorder, had 1.3M reads, 110,937 acknowledged writes, 50,250 SQL commits and 9 database failovers. Three passed. **One failed:** 1,696 reads returned values that the successor lacked, although the standbys had copies of the slot.
No other rule was violated.

**Cause.** The fault killed the active origin replica as the standby was promoted. `awaitStandbys` holds commits only once a session has saved a marker and heard of a copy, so the new session applied the former primary's commits, and the promotion became a gap.

**Bound.** The record was not kept, so that fault ran 20 more times with the checker's rule for a failover without copies: the value is that of an `UNKNOWN` write, and the read is not `STRICT` and within 2 s of the promotion. All 14,870 such reads met it, and no rule was violated.
The four promises exclude PostgreSQL's loss of a commit, but the manual's statement that the origin applies no such commit was wrong.

**Not fixed.** A new session would need the copies in the stored set, and a wait that cannot block on a standby of another history. It has an expected-failure test.
That test first watched the slot's confirmed position, and missed the symptom in one of two runs of CI, in which the origin applied the commit without confirming it. It now reads the origin's store, and showed the symptom in 48 of 48 contended runs.
