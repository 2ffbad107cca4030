# What each of the node's overload mechanisms gains

Each mechanism was switched off alone. The wrong guess was that the four triggers of the overload seeds would tell them apart. In 96 seeds each, no
variant failed, read the origin, or moved the fresh share by more than 0.5 points: shedding at the servers covers those triggers by itself.

## Mechanisms between nodes

So the seeds got other triggers, which turn hits into lookups: one region cut from the log for 5 s, alone or while the others get three times their load. Mean fresh
share over the whole run, in that region / in the others, 12 seeds each. Differences under 1 point are noise.

| Without | Cut | Cut and spike | Verdict |
| --- | --- | --- | --- |
| Nothing | 78.6 / 97.7 | 70.9 / 76.8 | |
| The throttle on overloaded peers | 77.1 / 95.5 | 70.1 / 72.8 | Kept |
| The throttle on peers without a head | 78.4 / 97.2 | 70.8 / 76.8 | **Removed.** It saved 7% of the fetches in a log pause, and no CPU time. |
| Lookups get only spare capacity | 83.9 / 98.8 | 86.5 / 74.6 | Kept, because I9 puts a region's own clients first. It costs the cut region far more than the others gain. |
| A late tick counts as queue delay | 78.0 / 98.2 | 70.8 / 75.6 | Kept |
| The budget for rounds | 78.2 / 97.7 | 70.7 / 77.4 | No gain shown. Kept, because I9 requires the bound. |
| An overloaded owner's silence refuses the read | 78.0 / 97.7 | 71.0 / 77.2 | No gain shown here. Kept: without it, its unit test reads the origin for keys that the fleet holds. |
| Shedding by the wait for the node's turn | 78.5 / 98.0 | 71.0 / 76.3 | Kept for HTTP, below. A simulated node has no such wait. |

A real fleet on 3 cores of a busy machine, three alternating runs at `--capacity 200000`, was too noisy to add much. `log-pause` was 90.5, 87.7 and 90.6% fresh with the
head throttle, and 89.1, 90.7 and 88.6% without. Recovery took 8.4, 11 and 0.1 s with it, and at most 0.2 s without. After a threefold spike it took at most 0.9 s,
but 4.6, 6.3 and 0.5 s without the late tick.

## Mechanisms for an exhausted budget

`all-wipe-pipelined` with 15 s instead of 30, on the same 3 cores, three alternating runs. Origin use was 98-99% in all. All four stay.

| Without | CPU-seconds of the nodes | Fresh, % | RESP reads answered in time, % |
| --- | --- | --- | --- |
| Nothing | 26.7, 28.5, 27.9 | 58.8, 58.2, 58.6 | 99.99 or more, 99.44, 99.97 |
| The miss limit | 29.4, 30.7, 32.7 | 59.9, 59.2, 60.5 | 99.96, 96.68, 99.30 |
| Refusing before any lookup while refilling | 30.0, 30.5, 33.0 | 58.1, 57.4, 59.8 | 99.53, 99.85, 99.97 |
| Ranking misses by their count | 27.9, 26.5, 30.6 | 56.5, 57.2, 56.4 | 99.81, 99.98, 99.62 |
| Ending each wait after 170 ms | 27.9, 27.8, 27.8 | 40.0, 41.6, 40.9 | 60.5, 64.3, 62.7 |

## HTTP

`net/http` has a goroutine per connection, so no loop sees the queue. The kernel's `tcpi_last_data_recv` gives a request's wait in its socket. Batches per second that got
status 200 within 250 ms, and the slowest reply, from a paced client with one request per connection, for 8 s:

| | One node on one core: 6,000 batches/s of 500 keys, 1,500 connections; one run | Three nodes on two cores: 8,000 of 200 keys, 2,000 connections; three runs |
| --- | --- | --- |
| No shedding | 231; 0.76 s | Not run |
| By the wait in the socket | 1,602; 0.20 s | 2, 51, 72; 1.6-1.8 s |
| Also by the wait for a reader or the node's turn (kept) | Not run | 2,058, 1,992, 1,841; 0.8-1.0 s |
| That, without the node's own shedding | Not run | 1,670, 1,385, 1,060; 1.1-1.3 s |

Status 200 can include refused keys. With 100 keys on the one node, shedding left the rate at 3,670 and halved the slowest reply. Small requests still get their hits, because a refusal costs nearly as much.

## Replies after the request timeout

An audit had seen replies after 1.9 s. Besides the HTTP queue above, 12,000 pipelined misses on a 60 MiB node with a silent origin reproduced it: 1,671 were refused after 1.0 s, and the rest
after 2.0 s. They had waited for the first ones' buffer memory, and then started a timeout of their own. Now all 12,000 are answered after 1.0 s. Counting every such
wait against the timeout was not built: it would refuse the tail of any long pipeline that makes progress.
