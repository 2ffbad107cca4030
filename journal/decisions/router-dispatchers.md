# A dispatcher per core in the router

## Problem

Every read of a gateway or a Go client passed through one turn of one `Router`, a type of 119 methods. On 1, 4 and 8 cores a gateway answered 670, 790 and 680 thousand keys/s,
and the Go client 1,570, 1,600 and 1,500. The aim was 3.5 and 6 times one core, with no more messages to a node.

In a profile of a one-core gateway (Zipf 0.8, 20 nodes, a busy machine), 31% of the time was inside that turn: 18 points for results, and 13 for routing and encoding. Writes to nodes were 9%,
reads from them 2%, and the rest RESP and its sockets. The turn thus bounded the gain at three. It was 1.2, because a key's state, about 1 KB, also moved between cores.

**Roofline.** With a fixed message rate, the only work per key that must be serial is reading a node's connection and finding each result's owner. That is now 3.7% of an 8-core gateway's
CPU time, and 5% of a client's, so one reader serves about 27 and 20 cores. Below that the bound is linear, less the cache misses that sharing adds.

## Options

| Design | Verdict |
| --- | --- |
| A whole router per core, with its own connections | Not built. Either a node's messages grow with the cores, or rounds do: 160 ms for 8 cores and 133 nodes. Each router would also judge health by itself. |
| Dispatchers that own nodes | Not built. Sending needs no coordination, but every page is split among all cores and joined again, and a hedge is one operation with two owners. A client or sidecar with two gateways could use two cores. |
| Dispatchers that own key ranges | Not built. Floors need no lock and merging stays complete, but pages are split as above, and each region shuffles its owners, so the send queues are shared anyway. |
| Dispatchers that own pages, and each write their own batches | A one-line variant, kept as the mutant `dispatchers/shareAMessage`. See the next table. |
| Dispatchers that own pages, with a shared send queue per node | Chosen. An operation, its hedges and its timers stay with one dispatcher. |

Messages to 16 nodes in 300 ms of virtual time, with random arrivals (`TestMessageRateDoesNotGrowWithDispatchers`):

| Pages/s | 1 dispatcher | 8, shared queue | 32, shared queue | 8, own writes | 32, own writes |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 200 | 282 | 282 | 282 | 282 | 282 |
| 5,000 | 2,107 | 2,090 | 2,078 | 6,390 | 6,962 |
| 50,000 | 2,696 | 2,638 | 2,458 | 15,874 | 41,190 |

## Design

| Part | Job | Shared by |
| --- | --- | --- |
| `monitor` | Dials, pings, stalls, discovery and the choice of gateways. It has no goroutine: whichever turn ends first runs its timers. | A mutex, taken at the end of a turn |
| `topology` | Maps, and each link's health, status and connection. It is replaced only when one of those changes; round trips are atomics beside it. | An atomic pointer |
| `Dispatcher` | Pages, attempts, failover, hedges, throttles and windows, in a `channel` per link | Nothing |
| `sendSchedule` | One decision per link grants each dispatcher its batch. They encode in parallel, and the last one writes. A late one is left out after 10 to 20 ms, or by the next message. | The monitor's mutex |
| `inbox` | The first dispatcher reads all sockets. A request ID names its dispatcher, which gets its results still encoded. The reader waits at 256 KiB. | A mutex each |
| `limits` | Pending keys and bytes, resends and hedges, in sum | A mutex, taken once per page |

Two other ways to send were dropped on paper. Encoding into the queue at the end of every turn loses the merging of a round's duplicate reads, and makes a queued write unknown when its
connection fails. Letting one dispatcher encode for all is serial, on cold cache lines.

A dispatcher in use costs a wake-up per round and per input. The driver therefore uses only the first while turns take under a third of one core, and otherwise enough of the others to keep each below that.
Always using all of them was not measured.

A gateway's dispatchers share its floors and copies, under a mutex in each slot's cache line. Reading a floor takes it too: the hit path can return a new copy before its floor has risen.
Reads merge within a dispatcher, so a burst on one key costs a node up to one read for each. Writes keep their single order in the `rpc.Env`, and relayed ones use the first dispatcher.

A node used to count each frame of reads as a batch. With a frame per dispatcher it asked for longer rounds: in one test it received 231 messages/s instead of over 400. It now counts socket reads.
A node at 774188c still overcounts, up to its bound of 1.2 ms per sender.

## Results

`go run ./bench gateway-cores client-cores --items 1000000 --gateway-cores-connections 250` on an idle 32-core AMD EPYC, in thousand keys/s. Each cell has three alternating runs.

| Build | 1 core | 4 cores | 8 cores |
| --- | --- | --- | --- |
| Gateway before, 40d5e570 | 738, 653, 666 | 839, 772, 792 | 697, 666, 678 |
| With dispatchers, fe99ffac | 710, 714, 628 | 1,889, 1,740, 1,721 | 3,414, 3,370, 3,173 |
| Go client before | 1,571, 1,524, 1,573 | 1,604, 1,598, 1,597 | 1,510, 1,418, 1,495 |
| With dispatchers | 1,437, 1,477, 1,375 | 3,367, 2,883, 2,964 | 4,702, 4,897, 4,862 |

A node received 250 messages/s from one core, and 330 from four or eight, which is one per round.

Two changes followed, measured on another such machine, whose one-core figures varied more:

| Change | Without | With |
| --- | --- | --- |
| Each RESP loop runs its own dispatcher (454e26ac): 4 cores | 1,437, 1,579, 1,482 | 1,759, 1,788, 1,616 |
| The same, 8 cores | 2,807, 3,030, 2,921 | 2,957, 3,295, 2,978 |
| One-core gateway, 40d5e570 against 454e26ac | 625, 466, 704 | 447, 625, 618 |
| One-core client, likewise, after 1d327d19 took work off each key | 1,264, 1,291, 1,465 | 1,209, 1,381, 1,283 |

The client's loss of 8% on one core is no longer visible, but that noise could hide it.

**The aim is missed.** A gateway gains 2.8 and 4.8 times, and the client 2.1 and 3.4. The gateway's cores are all busy, and a key costs them 1.4 to 1.5 times as much as it costs one.
In an 8-core profile of f860bfb2, waiting for mutexes was 0.3% and the exchanges 0.9%. The rest was flat, and led by prefetches, copies and the first touches of the shared tables.
The client also spent 10% in the collector. Go clients' requests at a gateway still take any free dispatcher, not their loop's.

Dispatchers do not help while a gateway stalls. With one of three stalling for 30% of the time, in three alternating runs on five contended cores, Go clients were 98.7%, 98.0% and 99.2% fresh
at 40d5e570, and 99.0%, 98.5% and 99.3% at f860bfb2. RESP clients were at 96.1% to 98.3%, and at 95.7% to 97.2%. That needs hedging by observed delay.

## Wrong guesses

- Eight times the connections hold eight times the state, so a full cache was suspected. Halving them gained 6% to 10% on four cores, and at most 4% on eight.
- With evenly spaced pages, eight dispatchers sent 10% more messages than one at 5,000 pages/s, and 36% fewer at 50,000. The schedule takes such arrivals for a fixed pool of callers,
  and 20 µs more latency changes when it sees their peak. Random arrivals show no difference.
- A first run on a contended host gave 4.9 and 7.5 times. Its one-core gateway had received three quarters of a core.
