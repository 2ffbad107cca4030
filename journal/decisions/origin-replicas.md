# Origin replicas

## The problem

Each shard had one origin process, and its disk was irreplaceable. With its region killed and wiped, a PostgreSQL fleet refused every read until an operator created a new log, which empties
every cache. The simulated origin lost its data. [Epochs](origin-epoch.md) made a second origin safe, but it needed a copy of the first one's directory.

## Where a commit waits

A standby can take over only if its store is a prefix of the log. The origin stored rows before it published them, so a deposed one held rows that the log never had.

| Option | Verdict |
| --- | --- |
| Rows first, and copy a peer's store after each failover | Not built. Every failover would cost a whole copy. |
| Rows first, with the previous row as an undo record | Not built. It adds a read to each write, which versions from one counter had removed. |
| The log first, and an overlay in memory instead of the outbox | The starting design, and not built. Cache nodes get a record from the log before the origin has it on disk. If the log is then lost, a version that a node has returned no longer exists, and its index is used again. That weakens I1. |
| The outbox first, and the rows once sequenced | Chosen. A commit is one sync before the publish, as before. The overlay is the outbox's index in memory, and the trim of the outbox became the step that stores rows. |

So the outbox stayed, and the parallel commit went: a trim can store rows in concurrent parts without a condition, because the outbox repeats it after a crash.
A store of an earlier release needs no migration. Its outbox is one whose rows are already stored, and which therefore cannot be dropped.

## Source state in the log

The log cuts a commit into entries of 64 KiB. If a change of leader commits only the first, with values x and y of one key and no cursor, the successor's replay gives x a version above y's.

- **A cursor in each entry.** Not built. The applier would have to describe a position inside a transaction, and a discard would have to be harmless in part.
- **One entry for a commit.** Not built. A discard has up to 17 MiB for each family, and frames to cache nodes are cut at entries.
- **Only the last entry advances the head.** Chosen. One leader appends all of them in one step, so by Raft's log matching the last one's predecessors are its parts. The state machine needs no staging area.

Each commit carries all metadata, not the changes. With changes only, a deposed origin could keep a lineage that it never published, if its successor's first commit was a republished one.
A commit without records takes a no-op index, so an index is a replica's only position. A single origin publishes plain records, so its log is no larger than before, and an old copy of its directory is still refused.

## Copying a store

A Pebble checkpoint was the plan. It needs a second path through the checks of a directory's files, and the log's 15 minutes would have to outlast the copy.
A standby instead pulls pages of rows, each as of another index, and follows the log only as far as its last page. The source keeps no state, so a copy survives a failover.

## The election

The log's leader only reports a vacancy and the other replicas' reports. The replicas decide, and a wrong decision costs one failed or needless claim.

The wait for the predecessor decided whether misses resume in 3 s. With the single origin's 2 s, the sum is 0.5 + 0.15 + 2 + 1.01 = 3.7 s. A replica's lease is 800 ms instead.
That is shorter than an election in the log, so a read that arrives after it waits for the next confirmation, outside the audit.

A successor at its predecessor's address used not to wait, which a moved DNS name broke. The evidence is now the directory's lock. A suspended share needs no wait either, since its run grants it to no one else.

## Results

Virtual time, 60 ms between regions, the simulated origin, clients in the two other regions, two seeds each (`TestFailoverResumesWritesAndMisses`, `TestPlannedHandoversFailNoHitOrWrite`).
A time runs until the last operation that failed or took over 500 ms. No hit did.

| Fault | Writes | Misses |
| --- | --- | --- |
| Kill, or kill and wipe | 0.94-0.99 s | 2.33-2.34 s |
| Pause | 1.43-1.46 s | 2.60-2.63 s |
| Cut from the log | 1.54-1.75 s | 2.58-2.63 s |
| The region, with the log's leader | 1.42-1.43 s | 2.45-2.47 s |
| SIGTERM, promotion, return | None | None |

The overlay's cost to a single origin, by `BenchmarkWrites` at 667M items, alternating for 5 s each on five cores of a busy machine, so only an indication:

| Offered | Before | After |
| --- | --- | --- |
| 150,000 writes/s: median latency, of which 60 ms is the log | 68, 70, 75 ms | 68, 69, 70 ms |
| 600,000 writes/s: acknowledged | 583k, 589k, 592k | 530k, 593k, 594k |

A standby applied 210,000 records/s in batches of 750 (`BenchmarkApplyCommits`, once, on the same cores). It stores rows on one core, so it lags behind an active replica at its limit.

## What failed

| Finding | Cause and fix |
| --- | --- |
| A planned handover held writes until 650-750 ms after its start. | The drain waited a round trip for admission servers without shares, and the successor asked for the leader that it already knew: 65 ms together. **Wrong guess:** that was all. Clients turn to the successor only when their connections close, 140 ms after it was ready. The resigned replica now closes them earlier. |
| Admission servers in the other regions never became ready. | They were told of an active peer only when their own shares changed. |
| A PostgreSQL test of pruning failed, after the change had landed. | A single origin deleted a tombstone from Pebble while the overlay still had it, and the trim stored it again. The model test of the store had covered only replicated commits. |
| 2 of 900 seeds exceeded the budget. | The reads were 1,010 and 1,066 ms apart. The harness summed audits from clocks that had drifted apart. |
| In 2 of 1,200 seeds no replica ever claimed. | A promotion was only in one outbox, so two replicas each waited for the other. Each now reports its own rank, and all order the same reports. |
| In 1 of 2,000 seeds a key was refused for 20 s after a promotion. | A slow reply queued its lease again at an admission server whose shares had moved, where it waited for a permit. It is now refused there. |
| One seed ended with the wrong budget. | Two concurrent changes were acknowledged in the other order. The replies are now a queue. |

## The independent test

Recording clients and a checker of their own ran on real processes, through kills, wipes, pauses, cuts, old disks, lost regions, and faults during a takeover or a copy.
No random fault gave a wrong answer. The first row came from those runs, and the others from reading the code.

| Finding | Cause and fix |
| --- | --- |
| The summed audits had 105% of the budget at a promotion, 170 ms before the successor was ready. | An audit took its wall-clock time before the store opened, so it was early by that long. The product's checker corrects each audit's clock, and so had not seen it. |
| An export accepted a view whose unsequenced rows had been dropped, if its replica was deposed and elected again between two polls. On a standby, it waited a minute for permits. | It now ends with the epoch in which it started. |
| A standby that first reached a log replica without its next commit waited for ever for rows to copy, although another log replica had the commit. | It asks the others until the first page arrives. |
| Under a log without epochs or records, an empty first replica became active without its base data. | It needs a complete store, as a claim does. |
| `create-log` took a standby's directory, and lost the writes that it lacked. | The store marks that it has followed another. A former active replica that has been down since still looks current, so the command also compares its epoch with every other replica's store, and refuses if one is missing. Epochs of two logs cannot be compared: a replica that missed an earlier `create-log` had the higher one and was selected, so stores of different logs are refused too. Asking the running nodes for their last epoch was not built: none need be running, and their silence proves nothing. |

## Not covered

- The loss of every store, or of the only one with records that the log has trimmed, needs `create-log`.
- An active replica that reaches the log's leader and its database, but no client, keeps its epoch.
