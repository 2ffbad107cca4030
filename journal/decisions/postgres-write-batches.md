# Batches of writes to PostgreSQL

`SET` reached 3,600 a second. Each was a transaction of four statements on one connection, and that backend's 270 µs per write was the limit.
The target is twice `pgbench`'s rate of single updates in the same run, with every check and the order of writes kept.

## Options

| Option | Result |
| --- | --- |
| A connection for each hash of the key | Loses the order across keys, which pipelines promise. Eight connections would give about 30,000 a second. Rejected unbuilt. |
| Skip the overwritten writes of a hot key | Their constraints would go unchecked, and their versions would have no bytes. Rejected unbuilt. |
| Many single statements in one transaction | Keeps any order, but changes what triggers see, and still pays an executor's start for each row. Not built. |
| One `UPDATE ... FROM unnest` for each round of distinct rows | Chosen. It reorders rows within a transaction, so the catalogs must show that their writes commute. |

A statement can change a row only once, so round n has the nth write of each row. At Zipf 0.99 that is about 130 statements for 2,000 writes.
Each starts with a logical message that names its writes, and the applier keeps every change of such a transaction instead of each key's last.
Errors need no attribution: a batch that meets one is rolled back and halved, and only the old path for single writes ever fails a write.
A test applies 3,000 random writes, valid and not, singly to one set of tables and in batches to another, and compares every outcome and row.

## Measurements

`go run ./bench postgres --repeats 1 --postgres-duration 4s --postgres-only 'pgbench|Through'` on 10 cores of an idle AMD EPYC machine, with PostgreSQL 18 and 1M rows. Old and new ran alternately.

| Writes/s in three runs | `pgbench`, 32 connections | Uniform | Zipf 0.99 |
| --- | --- | --- | --- |
| A transaction for each write (0e7564a2, 512 in flight) | 20,801, 23,682, 24,850 | 3,577, 3,665, 3,861 | 3,534, 3,554, 4,010 |
| Batches on one connection (16,384 in flight) | 19,717, 33,407, 29,560 | 56,921, 74,734, 61,077 | 60,323, 75,959, 62,969 |

The origin's CPU time per write fell from 130 to 14 µs, and the WAL sender's from 19 to 4.3 µs.

## Several connections

The roofline has three terms. One backend applies a batched row in about 11 µs, the origin prepares it in about 3.7 µs while that backend is idle, and the WAL sender decodes it in 4.4 µs.
The first two give the 68,000 a second that one connection reached. The last bounds any design at about 225,000.

Batches of one group therefore run on four connections, and commit in order. A batch first changes the rows that no earlier one has, and the others after its predecessor's commit, so they cannot deadlock over a row.
It gives up its rows after waiting 500 ms for its turn, as behind a synchronous standby. The preparation now uses several cores; that change was not timed by itself, and is in both rows.

| Writes/s on 10 cores, in three runs | `pgbench` | Uniform | Zipf 0.99 |
| --- | --- | --- | --- |
| One connection | 28,675, 14,734, 19,796 | 67,234, 54,317, 53,979 | 71,610, 53,708, 56,931 |
| Four | 8,143, 27,382, 24,269 | 84,955, 131,552, 120,871 | 62,228, 67,654, 82,638 |

The host withheld CPU time in five of those six runs. Uniform keys gain twofold. The gain at Zipf 0.99 is within the noise: hot rows are in every batch, so their rounds stay serial.
On 32 cores, four connections gave 92,730 and 103,296 to uniform keys, and 61,756 and 64,113 at Zipf, against 13,745 and 27,978 for `pgbench`; a third run exceeded its 40 s and has no result.
`pgbench` was probably bound by this disk's `fsync`. An earlier trial measured 47,000 on ten cores, twice which only the uniform load reaches.

Holding rows across a round trip exposed a risk that probed writes had too: a paused origin kept its row locks until it resumed.
`idle_in_transaction_session_timeout` covers only a transaction block after a Sync, so both now use one.

## Following SQL beside misses

The load is 150,000 row changes/s in transactions of 100, and 38,000 misses/s of a budget of 40,000, for 6 s. Nothing on this path changed, and 0e7564a2 measured the same within the noise.

| Runs | Median `STRICT` read, ms | Misses refused, of 228,000 | WAL sender, µs a row |
| --- | --- | --- | --- |
| Unix socket, 0e7564a2 | 33, 26, 25 | 6,446, 0, 0 | 5.8, 5.2, 5.3 |
| Unix socket | 33, 28, 27 | 0, 0, 2,712 | 5.8, 5.3, 5.1 |
| TCP, 0e7564a2 | 67, 41, 40 | 24,448, 16,856, 0 | 5.8, 5.3, 5.6 |
| TCP | 48, 41, 44 | 18,059, 6,924, 7,513 | 5.8, 5.3, 5.5 |
| Unix socket, five runs of both builds with stolen CPU time | 61 to 249 | 9,457 to 134,175 | 5.8 to 5.9 |

No cached read was refused. The WAL sender is 80 to 88% busy at this rate. Offered 250,000 rows/s, it used a whole core at 200,000 to 225,000, so the stream's limit is PostgreSQL's.
A permit is reusable 1,010 ms after its reply, and a fill awaits a marker, so 38,000 misses/s need a marker within 42 ms. A sender that is so busy has little margin for that.
Over TCP, the origin's own 20 ms pause for coalescing probably uses it up. Why the answered misses fall to 17,000 a second at a lag of 200 ms, where the permits would allow 33,000, is not explained.

A pause of 150 µs between short reads of the Unix socket, to spare the sender its wake-ups, gained nothing: 5.4 and 5.2 µs a row, against 5.0 and 5.3 without, on a busy machine.
