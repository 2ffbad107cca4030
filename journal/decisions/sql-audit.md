# An audit against SQL

## Problem

In production, the only evidence of promise 2 was each node's own proof age. `verify-fleet` overwrites keys and needs the simulated origin.
An auditor is useful only if it cannot share the fault that it looks for, and if every alarm is real.

## Where the SQL runs

| Option | Result |
| --- | --- |
| The audit's own connection, with permits that the origin lends over HTTP | It would also notice an origin that follows the wrong server. But a paused audit could send its query after the loan, or the origin's epoch, has ended, and no successor could terminate it: the budget would rest on timing. It also needs a second database credential. Rejected by reasoning. |
| A `STRICT` read of Lodestar | The origin answers from its stored row if it has one, so a lost change is invisible. Rejected. |
| **The origin's read connections, without the store** | The gate, the fences and the bounded lookup of misses apply unchanged, and so do lists and any later kind of mapping. |

Either way the audit is blind without an active origin, because only that can get permits. Each query waits for a marker. Without that, a deposed origin on a former primary would
supply old rows, and the correct replies would be reported.

## The rule

| Option | Result |
| --- | --- |
| Query, wait 2 s, read, query; report if both rows are equal and the reply differs | A stock that goes from 0 to 1 and back is a false mismatch. |
| Add `xmin` to the lookup | An absent key has none, and a list has many. |
| Read, query, wait, read; report if the version stayed | Sound, but Redis has no versions. |
| **The first option, with the origin's last version of the key after each query** | Every commit of a new value gets a version, so equal versions rule out a return to the old value. A lost change leaves them equal too, which is the case to report. |

That alone never judges a key that changes every 2 s. So a reply is also wrong if its version is below the first query's and its value is not the second's.
The versions are awaited in the log first, because a successor may number an unsequenced change differently.

## Random rows

| Option | Result |
| --- | --- |
| Pages in key order | At 33 rows/s, 2 billion rows take two years, and each start repeats the first ones. |
| `TABLESAMPLE SYSTEM` | Reads whole blocks, so its rows are not known before the permits are taken. |
| A random key and its successor | Needs a distribution for each type of key. |
| **Random `ctid`s** | One row at most for each, at any size. About half find none. It needs a grant on `ctid` where the role has only column grants. |

## Commit-to-visible times

The stream's commit time is on the database's clock. Each marker has one too, and a known start on the origin's clock, so no two clocks need to agree. The time of a
marker's arrival would have been simpler, but would subtract exactly the decoding lag that is to be measured.

The first version polled Redis only after the first query had returned its row, and reported a mean of 154 ms for a cache that was updated at once. It now polls from the start and judges
afterwards, and reports 25 ms.

## Planting a stale value

The test needs a change that the stream does not have and that is no gap. It deletes and inserts a row in a subtransaction, revives the new row and kills the old one with `pg_surgery`, and rolls back.
The origin's store, the log and all regions then agree with each other, and only the table differs.

## Pacing

The first version paced by keys. With lists of about 100 rows that kept changing, the default rate then took a whole budget of 2,000: each change is an invalidation, so each poll and each
comparison was a miss of the whole list in three regions. The rows of the first query now count against the source's rate, and the same load takes 165 rows/s.
At 2,000 keys/s the budget still held, but the audit's own misses were refused, and so would a client's be. The rate is therefore limited to a 40th of the budget in force.
