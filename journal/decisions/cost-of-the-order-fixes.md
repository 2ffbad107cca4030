# What the fixes of reply order and write order cost

85a4a183 and d8d73c21 ran alternately, three times each, on 32 idle cores of an AMD EPYC. The second has the fixes of both orders, of the pools, of the lock table, and the wait for standbys.

```sh
go run ./bench postgres --repeats 1 --postgres-items 300000 --postgres-duration 4s --postgres-only Through
go run ./bench gateway-cores --repeats 1 --duration 3s --items 300000 --gateway-cores-counts 4 --gateway-cores-connections 250
```

| Figure | 85a4a183 | d8d73c21 |
| --- | --- | --- |
| `SET`s a second to PostgreSQL, uniform | 117,840, 122,532, 122,568 | 121,185, 118,911, 120,768 |
| The same at Zipf 0.99 | 76,967, 76,382, 72,569 | 71,939, 80,046, 75,727 |
| A gateway of four cores, thousand keys/s | 1,922, 1,984, 1,804 | 1,669, 1,849, 1,813 |
| Its messages a second to each node | 328, 327, 326 | 234, 233, 233 |

The writes are unchanged. The gateway's median is 6% lower, within the earlier range. Why it sends 29% fewer messages is not traced.
The database had no standby, so the wait for one is not measured. Nor are misses, the Go client's own path, or the main job.
