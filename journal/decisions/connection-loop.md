# Client connections as state machines on a loop

## Problem

The [hit loop](hit-path.md) served hits, and resumed a connection's goroutine for anything else. At a gateway most pages have a pending key, so each would
wake a goroutine twice, and allocate an operation, a closure and a map entry per key. A gateway must also hold 20,000 TLS connections. Nothing measured how long
input had waited, so nothing could shed it.

Unless a figure says otherwise, it is from four cores of a busy shared machine.

## Options

| Option | Verdict |
| --- | --- |
| Keep the goroutines, and add pending pages to the hit loop | Not built. Reply order (I5) would have two implementations. |
| A page type in `frontend.Node`, with one callback | Not built. A node and a gateway both handle keys singly, and a callback that is bound once allocates nothing. One `Submit` per round is fewer than one per page. |
| No goroutine: every wait is a state | Chosen. Only four things blocked: a write, the read-ahead during it, the wait for memory and the linger. |

The chains that order operations on one key are unchanged, and the simulation runs the same handler. Anything that is not a TCP socket on Linux gets a reading and a
writing goroutine behind the same `Stream`, so there is no second protocol path.

## Each change by itself

| Change | Before | After | Measure |
| --- | ---: | ---: | --- |
| No goroutine | 7 KiB | 2 KiB | Charged per idle connection. `BenchmarkIdleConnection` measures 2.5 KB with the client's socket. |
| The same, on hits | 1,973; 1,580; 101 | 1,919; 1,514; 121 | Thousand keys per CPU-second at depth 32, `MGET` and unpipelined. All three ranges overlap. |
| Pooled replies with storage for keys and small values, an intrusive index, one wake per command | Not measured | 3.1-4.7 µs, no allocation | `BenchmarkRemotePage`: 24 pending keys, without the kernel |
| A run of `GET`s is answered in one pass | 2.39 (2.10-2.66) | 1.88 (1.26-2.01) | µs per 32 `GET`s in `BenchmarkHitPath`; about 3% of the process |
| Replies wait up to 20 ms for the commands that arrived with them | 6.55 (6.45-6.59) | 5.38 (5.22-5.40) | Socket writes per page of 24 `GET`s, those to 19 peers included, at 2,000 pages/s. CPU time was 187 (155-207) and 214 (198-256) µs, so only the packets are a proven gain. |
| A socket leaves the runtime's epoll set | 3.3% | 1.1% | The scheduler's share of unpipelined `GET`, in one profile each |
| Handshakes past the limit wait, instead of evicting the oldest | 3,973 | 0 | Failed of 5,000 clients that connect at once: `bench reconnect` |
| A peer counts as silent after 2 s, not 500 ms, and never with unread input | 1-26; 0-356 with only the latter rule | 0 in three runs | Failed of 19,900, at a gateway |

A shortcut for writing a pending page's small values gained nothing (4.4 against 4.5 µs), and was removed. So was replacing the handshakes' pause of 1 ms
with a yield to the runtime's poller: 3,000 clients took 1.28-2.01 s against 1.64-1.79 s, and an established client made 306-418 round trips/s against 758-778.

## A fault in the first version

I assumed that a connection gets input once per round, so that it could not run again while its reads waited in the loop's group. A woken connection can take input from its
backlog, though, and then have its turn to read. It answered those reads twice, and every later reply belonged to an earlier command, or the process panicked. No test had both a client that
reads late and misses. A chaos run through gateways showed a read's reply to a write.

## Giving up the processor

A saturated loop called `runtime.Gosched` between rounds. That does not poll the network: the scheduler finds the loop runnable again, so other sockets wait for the runtime's
10 ms fallback. A round now lasts 1 ms, and then the loop signals its own eventfd and parks in the runtime's poller. Woken connections run before new input, and
cannot read in that turn, or busy connections would overtake the queue.

## Queue delay

| Source | Verdict |
| --- | --- |
| `SO_TIMESTAMP` | Not built. It needs `recvmsg` under TLS, and a timestamp on every packet. |
| `FIONREAD` marks | Not built. It is exact, and costs a system call per full read. |
| The time since the socket was last found empty | Chosen. It overstates the age of a backlog's newest bytes, so shedding empties the socket. |

A single long pipeline looks like an overload by that measure, although it delays nobody else. Time therefore counts only while more than two connections have input left
after a round. One clock step counts for at most 20 ms, so that a paused process does not refuse what it could still answer.

## Pacing the input

I expected a delay threshold to be enough. At five times the capacity (`overload-5x` for 10 s, RESP clients, nodes at 0.1 core) it was not. Accepting a page costs a small part
of its work, and the rest comes with the forwards. A trace showed one pass over the sockets accepting about 400 ms of work, and then everything being refused for 300 ms.

| Rule while overloaded | Goodput | In the model of `intake_test.go` |
| --- | ---: | --- |
| Refuse input that has waited 50 ms | 15%, 35%, 47% | Delays up to 350-850 ms |
| Also a token bucket of bytes, steered by the mean delay of reads | 77% | The same: idle moments have many more reads than stalls, so the mean stayed low and the overload state ended |
| Steered by the longest delay; the overload lasts while the bucket refuses | 87% | Delays up to 50 ms at 88% utilisation |

On a quiet machine, over 20 s, goodput was 111, 99 and 53% of the measured peak at twice the capacity, 110, 126 and 68% at five times, and 97, 73 and 105% at ten times.
The peak itself measured 55,000 to 90,000 keys/s, and the three low runs are those with the highest peaks. Only 67-88% of reads were fresh or refused within 100 ms, which misses the 99%.
A refusal waits behind the accepted pages of its connection, and at 0.1 core any 6 ms task stops a node for 60 ms. In one profile such gaps were half of the time:
peer messages 30% of them, appends to change files 17%, and garbage collection and `/metrics` 9%.
