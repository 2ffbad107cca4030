# The origin

Figures are from one shared 32-core AMD EPYC virtual machine with ext4, with other jobs running, one run each.

## The origin supplies AsOf

The design had admission read the log's head before each origin read and use it as `as_of`. That puts a Raft quorum round trip
(60 ms between regions) before every miss, or needs a cached head, which can be below the floor that the requester already has. It
also stops all misses during an election.

The origin assigns the indexes, so it has the answer locally. It publishes a record only after that record's commit has returned.
Its last returned commit is therefore at or past every head and floor in the fleet, and a read satisfies any fill that was
registered before it arrived. The costs: `AsOf` can be ahead of the log's head, and a backend that is also written directly must
number its changes in the origin process before it can give this guarantee.

Pebble makes a batch visible before its fsync ends, and a row is read outside the turns. Three choices of `AsOf` were considered:

| Choice | Result |
| --- | --- |
| The commit counter, read in one Pebble snapshot with the row | Not built. It may not be durable, and after a crash the same index could name another write of this key. |
| The counter when the reply is sent | Wrong: the key may have been written since. `TestHistoryUnderFaults` fails with it. |
| The last returned commit on arrival, raised to the row's index | Chosen. The row is read later, so it is either exact through that index or newer. A newer row waits until it is sequenced, and so is durable. |

## The origin assigns the shares

If admission servers claimed shares from each other, they would have to agree on who is alive, and two servers that both see a
paused origin would take each other's shares. So each only reports its index, and the origin decides.

- Silence is counted in ticks, and only while another session is heard. A pause or isolation of the origin moves no share.
- A share returns by a recall that the holder confirms on the same ordered connection as its reads. After the confirmation no read
  on that share can arrive, so no session is closed. The new holder waits one window, so a return idles those shares for 1 s.
- There are 12 shares, which divide evenly among 1, 2, 3, 4 or 6 servers. With a budget below the server count some servers hold none.

`TestBudgetHoldsUnderFaults` fails if a share is granted before the confirmation, or if a silent session is left open.

## Publishing

The publisher sends to every replica that claims leadership, with one cursor each. The log drops duplicates, so nothing has to
decide which claim is stale. One gap makes the log reject the whole pipeline, so further rejections are ignored for a round trip
plus 150 ms after a rewind. The margin was first 20 ms, on the wrong assumption that the log finds a gap on receipt; it finds it a
Raft commit later.

## Writes

One commit is in progress at a time. It sorts its writes by row key, stores only each key's last row,
and stores the outbox as one Pebble value per published batch. Only a delete reads. These choices and the Pebble options were not
measured separately.

`go test -run '^$' -bench Writes -benchtime 240s ./internal/origin/simulated` uses real sockets and fsync, Zipf 0.99, and a mock log
that commits after 60 ms, which the latencies include.

| Offered | Items | Duration | Refused | p50 | p99.9 | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| 150k/s | 667M | 180 s, first generator | 0.77% | 63 ms | 1,363 ms | 1,475 ms |
| 150k/s | 667M | 125 s | 0 | 65 ms | 90 ms | 104 ms |
| 150k/s | 667M | 240 s | 0 | 65 ms | 87 ms | 107 ms |
| 600k/s | 667M | 20 s | 1.9% | 272 ms | 539 ms | 547 ms |

The first row looked like a Pebble stall. The later 150k/s runs logged every commit over 150 ms and had none. Between them the
generator stopped growing a slice of 27M latencies inside its turn, and the backlog gained the stall allowance below. The copy is
the likely cause, but the first run had no commit log, so that is not proved. A run at 1.5M/s never got all its replies; the
generator's turns had no bound then, and probably overflowed its own socket buffer. That rate is unmeasured.

### Holding 300k writes/s

`go run ./bench writes` adds what the runs above lack: a real log, 400 connections and 135 subscribers. It first gave a p99 of 295 ms at 150k/s and 577 ms at 300k/s, with refusals
at both (two runs of 12 s, no TLS). After the changes below the medians were 94 ms and 99 ms, with TLS. The profile had three parts: socket calls, the serial commit, and compaction.

| Change | Own gain |
| --- | --- |
| Memtables of 64 MiB, and a first level that compacts at 24 instead of 4. Outbox records fill half of each memtable, so its flushes were small. | Write amplification 3.2 to 2.3, and CPU time 308 s to 257 s, side by side for 90 s |
| An integer sort, shared allocations and a higher garbage collection target; the heap was collected 17 times a second | Not measured apart from the next row |
| Up to 12 ms between commits with many connections, since each commit costs a socket write per connection | With the previous rows, 3.2 cores to 2.7 at 150k/s, on the busy machine |
| Rows inserted in up to four concurrent batches | 9.6% refused to 4.2%, under different outside load, so not a clean comparison |

| 10 minutes at 300k/s | Refused | p99 |
| --- | ---: | ---: |
| Serial commit; 5 cores, load average 32-236 | 9.6% | 1,085 ms |
| Concurrent batches; 5 cores, load average 57-214 | 4.2% | 1,002 ms |
| Concurrent batches; 8 cores of an otherwise idle machine | 0.01% | 129 ms |

I first blamed the shared disk. A diagnostic run showed flushes of about 1 ms, the host stealing 2-3 of the 10 cores, and the commit busy all the time, mostly inserting in Pebble's skip list.
Concurrent batches give up Pebble's atomicity, so the outbox records are written first and a restart completes the rows from them. That needs records that carry their values, so a commit with a plain
invalidation or with a PostgreSQL position stays one batch. The last run's 18,101 refusals were not located in time. The backlog limit starts at 109 ms of writes at that rate, so the first second is a candidate.

### The backlog limit

A fixed count cannot serve both purposes: one that covers an election at 150k/s is seconds of lag for a slower disk or log. A limit
on age alone reacts late, because at tenfold load the queue holds 5 s of work when its oldest write is 500 ms old. The limit is
therefore the number of writes sequenced in the last 600 ms, from 32,768 to 262,144, with 64 MiB and an age of 1 s as further bounds.

That alone refused writes during elections, so each tick without progress now extends the limit by one tick of writes. With three
real replicas 60 ms apart and 150k writes/s:

| Fault | Refused, before and after | Longest time without an acknowledgement |
| --- | --- | --- |
| Leader killed | 1,762; 0 | 323 ms; 359 ms |
| Leader paused | 35,663; 0 | 609 ms; 573 ms |
| Origin killed and restarted | not applicable | 1.2 s; 1.8 s |

## Export

Rows are keyed by slot, so a partition is one range scan. Base items are not stored, and bucketing them by partition would take
8 bytes each. CRC-16 is linear, so `dataset.PartitionIndex` lists one partition's items from two tables of 100,000 numbers.

A running origin exports a Pebble snapshot once its last commit is sequenced. A stopped origin cannot know whether its outbox was
sequenced, and its older rows are overwritten. It exports at the outbox's trim point and omits the rows written after it.

`go test -run '^$' -bench Export -benchtime 1x ./internal/origin/simulated`:

| Items | Preload | Partitions | Filters | Time |
| --- | --- | --- | --- | --- |
| 1M | 1 | 256 | yes | 0.44 s |
| 1M | 1 | 4,096 | yes | 4.3 s; each file takes two fsyncs |
| 100M | 0.001 | 256 | yes | 4.8 s |
| 667M | 0.0001 | 4,096 | yes, 3.3 GB by calculation | 33 s |
| 5,000M | 0.0001 | 4,096 | no | 6.4 s |

Filters are omitted when one would exceed `existence.MaxBytes`, or past 2^31 base keys.
