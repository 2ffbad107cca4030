# Writes during the origin's restart

The rolling upgrade from 17bbe9b failed 0.7-1.3% of its writes. With their errors printed, all 45 of one run fell in the 250 ms in which the origin restarted:
"shutting down", then "unreachable", then "waiting for the log's head". The guess had been a fault of the mixed versions. It was the documented behaviour of any restart.

| Option | Verdict |
| --- | --- |
| The Go client repeats a refused write | No help to the released client, or to stock clients. |
| The old origin hands its socket to the new one | The two cannot open the database at once. |
| Nodes and gateways hold the writes, as admission holds misses | Chosen. Only this one was built. |

Three things went wrong or could have:

- **Order.** A starting origin can refuse one write and accept the next, so the first goes alone. PostgreSQL can refuse a write after a later one has committed, so such a write is not sent again.
- **A hold that ends near the deadline** made 23 writes unknown in the simulated rolling restart. A held write now needs a round trip and 250 ms to spare, or is refused.
- **An idle node** learned of the drain only from a refusal, and could send a write into the exit. The origin now tells every connection that has written. The released one does not.

With the cache nodes upgraded first, 0 of 4,632 writes failed. With the origin first, released nodes still refuse them. The price: RESP replies behind a held write wait
with it, and after a crash of the origin, refusals start up to 500 ms later.

## A restart that outlasts the hold

`TestRollingUpgrade` from 5d96ac2b once had 22 of 19,138 writes refused, all within 0.3 s of the origin's restart, on three cores of a busy machine. That run kept no log of the origin, so the restart's duration is inferred.
The guess was a slower start of the new origin. Measurements on three contended cores, from SIGTERM to `/readyz`:

| | 5d96ac2b | a7bb9946 |
| --- | --- | --- |
| Restart of an idle origin, 11 times each, alternately on one directory | 0.39 to 0.55 s | 0.36 to 0.68 s |
| CPU time of its start | 75 to 119 ms | 75 to 112 ms |
| With a delayed start, in a fleet of that version: the longest restart without a refusal | 0.61 s | 0.72 s |
| The shortest with refusals | 0.77 s | 0.83 s |

Both versions refuse writes once a restart takes about 0.75 s, which the request timeout sets and a busy machine comes close to. The test therefore needs idle cores. Nothing was changed.
The delayed starts gave only "the origin is unreachable". By the code, "waiting for the log's head" comes from a node that a client turns to afterwards: it has sent no write, so its hold ends after 500 ms.
