# Lists of child keys

## Problem

A product page on an ordinary shop schema needs a product's variants and offers, and each variant's warehouses. Lodestar could map only unique keys. A trial on such a schema kept
one SQL query per view, outside the budget, and requested 89 keys for four variants, because it had to try every warehouse.

## What a list holds

| Option | Result |
| --- | --- |
| Whole child rows | Each price change refills the list: calculated at 41,000 to 146,000 reads/s for the reference load, against a budget of 40,000. Rejected. |
| The children's keys, maintained from the stream without a query | The origin would have to store every list that it has ever changed, and read it first anyway. Rejected. |
| The children's keys, invalidated when a row joins or leaves | Chosen. A price change costs no record and no read. |

The value is a JSON array of whole keys, not of IDs, so a gateway follows it without knowing any mapping. The origin sorts it, so any B-tree that starts with the parent's
columns serves, which ordinary schemas already have. A list without rows is absent, so an export's existence filter answers it.

## Which version a query saw

Two changes of one row share its lock, so a snapshot that shows the later shows the earlier. Two siblings share none. The existing rule already rejects a snapshot that shows a
later record without an earlier one, and the fill is repeated.

That was not enough. A small transaction that overtakes a large one in the backlog gets the key's only record, and the large one's change is dropped. For a row that is right.
For a list, a query can see the small one without the large one, and would have returned that state under the shared record's version, for good. A list's record therefore
names the transactions that it overtook, and a snapshot must show all of them.

## Permits

| Option | Result |
| --- | --- |
| Reserve `max_rows + 1` for each list, and return the rest | With the default of 1,000, a budget of 40,000 allows at most 39 lists in flight, and a budget of 1,000 none. Rejected by calculation. |
| One row limit for all lists of a query | Chosen. The query ends within some list, which the next one repeats. One that ends within its first list waits for four times as many permits. |
| Only the origin's gate counts rows | The budget holds, but admission sends a read for each permit, so the excess waits at the gate in arrival order, and prices time out behind lists. Rejected. |
| Admission charges an estimate when it sends a read, and the difference after the reply | Chosen. Safety still rests on the gate alone. |

The first version of that kept the budget and answered almost nothing. The load was a flood of misses of lists with 0 to 59 rows, `max_rows = 50` and a budget of 1,000, so at most about 70% of the
rows read can be answers. Each line adds to those above it, and is one to four runs on a busy machine. The figure is how many rows PostgreSQL had read when clients had received about 2,000.

| Change | Rows read | What had been wrong |
| --- | --- | --- |
| A family's mean as the estimate, with its permits put in a cooldown at once | 31,400 and 33,700 | |
| Those permits stay in flight until the reply; a query waits for 1/32 of the budget instead of 16 permits | 11,100 and 12,600 | Admission went on sending at the full budget, so a backlog at the gate never drained, and reads timed out there |
| The highest recent cost as the estimate, with an immediate refund | 10,200 to 11,800 | A run of small lists let in a burst of large ones. The origin was healthy now, but clients saw no gain. |
| The queue's length counts rows | 4,100 and 6,400 | Admission queued 100 ms of permits, which was 3 s of lists, while nodes wait far less under overload |
| `max_rows` as the first estimate | 3,800 to 4,900 | The first burst had no estimate, and stalled the origin for 3 s |

A page of a scan ends within some list too, and the next starts with that one, so each list comes from one snapshot.

## One request for a list and its children

The children are unknown until the list has arrived, and a connection's replies must never go back in version.

| Option for RESP | Result |
| --- | --- |
| Run later commands meanwhile | A later `GET` or `SET` of a child could overtake the child's read. Rejected. |
| Block the connection for each list | A pipeline of 24 lists would take 24 round trips to the nodes. Rejected. |
| Read the keys of adjacent `LS.LIST` commands together, then start their children in order | Chosen. It reuses the pipeline's ordering and memory limits. A list that is also an earlier list's child is read again. |

The Go client first sent two requests. Now a flag on the frame of reads asks for a bundle, which travels as an ordinary value, so resends and hedges work unchanged. The client reads
whatever the bundle lacks. That one rule covers a server of an earlier release, which ignores the flag, a server short of memory, and values past 1 MiB. Against two requests it gave
1.3, 1.1 and 2.8 times the rate for 4, 100 and 4,000 children; only the last is outside the range of three runs. At 100 children either form has two to four times the latency of `LS.LIST`.

The cause is the client's schedule, not the bundle. Above 1,000 messages a second to one gateway, a call waits for the 3 ms round, or until all 16 callers have called again, which is after the slowest reply.
Sixteen RESP connections wait for nothing. In two alternations on four cores with stolen time, `GetList` reached 1,775 and 1,154 lists/s, and 2,690 and 7,237 with the client's rounds disabled.
`LS.LIST` ranged from 1,307 to 8,366 in the same runs, so only the direction is shown. The rounds stay, because they bound the messages of a gateway with thousands of clients.

Splitting a list of ordinary keys without a JSON decoder (a5f78deb) changed no figure of `LS.LIST`, HTTP or `GetList` beyond the range of three runs, and was removed.

## Found on the way

With origin replicas, a scan of any family started at about 1,000 rows/s of a budget of 40,000. The origin asked the standby admission servers, which have no permits, for half of each page, and a page
may only be twice the last. It now asks only those that hold shares: 111,000 rows instead of 21,000 in the first 5 s, as without replicas.

## A recorded history

An independent model tester ran lists and writes together on two regions with two origin replicas, gateways and sidecars, in front of PostgreSQL 18 with a synchronous standby. A quarter of the transactions
stayed invisible for 40 ms, so siblings became visible out of order. Children moved, left the filter and crossed `max_rows`. A second slot gave the order of each key's writes.
The faults were killed, paused and stopped origins, wiped nodes, restarted gateways, killed write backends, transactions of 120,000 rows, and a rolling upgrade from 774188c that then added the lists.

About 220,000 reads and 640,000 writes had no violation. With the version of a fill and one condition in twenty broken on purpose, the same check reported 137 in 15 s.
The history did show that [writes collapsed under overload](../defects/postgres/postgres-write-overload.md).
