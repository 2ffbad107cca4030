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
