# Reply order on a RESP connection

## Problem

RESP replies are ordered, but pipelined misses must wait concurrently, and the node completes concurrent requests in any order.
In `GET k; GET k` the first can return version 8 from a peer while the second has already hit version 7. The client then sees the
price go back, which breaks I5. The same holds inside `MGET k k`. Also, one legal `MGET` can have a 4 GiB reply, and all
connections of the smallest node share 4 MiB.

## Options for order

Only the last was built. The others were rejected by reasoning, so they have no measurements.

| Option | Result |
| --- | --- |
| One command at a time | Right, but 100 misses cost 100 round trips. |
| A later read shares the earlier read's result | Wrong. The later read may have been sent after the node gave another client a higher version. |
| A later read of a key waits for the earlier one | Right, but the hottest key, which repeats most, pays a round trip per repeat. |
| Remember each key's highest version per connection | Unbounded, and it puts a map on the hit path. |
| Chain the unsettled operations of each key, and replace a lower version with the earlier result | Chosen. The chain ends with its last operation, because the node is monotonic in real time. |

With go-redis on a local fleet with 20 ms between regions, 100 pipelined origin misses took 49 ms (standalone) and 51 ms (cluster).
3,000 `SET`/`GET` pairs took 86 and 60 ms, and each `GET` saw its `SET`. These are single runs on a busy machine.

Three first designs were wrong:

- **Replace when the reply is sent.** In `EXISTS k; GET k; SET k v`, the `GET` may need a second read, because `EXISTS` keeps no value.
  By then the `SET` has run. Replacement now happens when an operation settles, and a write starts only after that.
- **Start a write when the earlier reads are sent.** It fixes that case, but serializes `GET a; SET a; GET b; SET b`.
- **Hits need no check.** The lookups of one `ReadLocal` call are concurrent too: the node reads hot copies after the store. Each
  call's repeated keys are now reconciled through a small hash table. That takes 7% of the hit path's profile.

A fourth mistake survived until a chaos run (`journal/decisions/chaos.md`): a read whose own version was already high enough did not receive
the earlier result. If its value had been dropped and the second read was refused, the reads behind it had no bound.

## Options for memory

`MGET` cannot stream from the start, because one refused key must refuse the command. So every key is read once for its verdict.
Values are kept while memory allows, and the rest are read again during sending. A 200 MiB `MGET` took 0.22-0.26 s with a
16 MiB budget. The cost: a refused second read becomes an error inside the array.

The first version read ahead 1 MiB of dropped values at a time, at the priority of required memory. The random-schedule test failed
on all six seeds with large values: values for later replies piled up until the connection refused its own first reply. Now only the
next value is required memory. The test's seeds and workload did not change.

A fixed share per connection was rejected: it must exceed 2 MiB, so two slow clients would hold the smallest budget. Instead an
optional reservation must leave as much free as its connection then holds, and large reservations leave the last eighth.

Plain backpressure deadlocks with clients that write a whole pipeline before they read. After a write has blocked for 5 ms, a second
goroutine reads ahead. It keeps commands, not replies, because they are usually smaller.

## Hit path

`go test ./internal/resp -run '^$' -bench .` on a shared AMD EPYC under heavy load, two runs, without the kernel or the store:

| Load | ns per key | Allocations |
| --- | --- | --- |
| `GET`, depth 1 | 1,018-1,114 | 0 |
| `GET`, depth 32 | 116-141 | 0 |
| `MGET` of 24 | 91-93 | 0 |
| `LS.MGET` of 24 | 123-137 | 0 |

Each batch pays for the clock's system call, the workspace channel, the stall timer and two updates of the shared budget. The channel
and the budget are shared by all cores, so measure them first when scaling. An idle connection measured 7.5 kB including the
client's socket; the guess had been 6 KiB, and it is now charged 7 KiB.
