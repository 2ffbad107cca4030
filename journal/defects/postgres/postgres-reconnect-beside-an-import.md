# A reconnect beside an open import refuses every key

- **Found by** an independent model tester.
- **Symptom.** With 400 MB of WAL in an open transaction on an unmapped table, a restart of the origin refused every key for 14 to 27 s. So did the loss of one idle read connection, for 9 s.
- **Cause.** A WAL sender starts at the slot's `restart_lsn`, which cannot pass the first record of an open write transaction. It reads and spills that transaction again before it sends the first marker. Any lost connection ended the session, and with it a healthy stream.
- **Fix, for read connections.** A reader replaces its own. It checks the server and `lc_monetary`, confirms the epoch, and terminates the lost backend before the query's permits are released.
- **Tests.** `TestLostReadConnectionKeepsTheStream`, `TestReplacedReadConnectionHasNoBackend` and `TestReadConnectionIsNotReplacedUnderAnotherMonetaryLocale`.
- **Cost.** One more query when each read connection opens.

## What remains

`TestRestartReadsNoOpenTransactionAgain` is an expected failure. A process that restarts needs a new WAL sender, and PostgreSQL has no way to start one inside an open transaction. These options were reasoned through, not built:

| Option | Why not |
| --- | --- |
| A new slot, with a gap for the tables that the transaction has locked | Its creation waits for each open write transaction to end. |
| `pg_replication_slot_advance`, or a copy of the slot | Neither moves `restart_lsn` past an open transaction. |
| A larger `logical_decoding_work_mem` | It avoids the spill only if the whole transaction fits in the server's memory, and the WAL is still read. Markers wait for larger blocks. |
| Proofs from snapshots, while the stream is behind | A snapshot shows that a transaction has committed, but not its tables. That proves something only for an idle database. |

A second origin replica has a stream of its own, which a takeover continues.

The connections for markers, catalogs, writes, standbys and the cancel probe still end the session when they are lost. That could be fixed, each by its own rule: the marker's holds the lock that identifies the server, and a lost write leaves an unknown outcome.
