# Independent audit of the PostgreSQL origin

A tester that wrote none of the origin listed the promises of `docs/connectors/postgres.md`, read the code, and checked each promise from outside.

## Method

Nine groups ran side by side, each with its own PostgreSQL 15.18 server, a fleet of four nodes, and a role with a password and only the
documented privileges. The server's time zone, date style and `bytea` format were not the defaults. In each group:

- four writers made upserts, deletes, rollbacks, savepoints and `LS.SET`s on 1,000 skewed keys, and twelve readers recorded plain and `STRICT` replies;
- a checker, which shares no code with Lodestar's, looked for values never committed, stale reads, two values at one version, versions
  out of commit order, and versions that fall on a node;
- misses ran against a budget of 3,000, counted in the server's statement log;
- a script made one change or fault at a time, and read the affected keys on every node.

The groups covered row changes and types, restarts and pauses, slots and restores, schema changes, large transactions, exports, lost
disks, a synchronous standby with a failover, and set-up's refusals. No second had more than 2,999 keys, and no log or argument had the password.

## Faults

The random load found none. Each was suspected from the code, and then reproduced.

| Fault | Cause | Fix |
| --- | --- | --- |
| A transaction dropped the key's index, inserted and deleted a duplicate, and restored the index. The key stayed absent, for `STRICT` too. | The fingerprint said only that an index exists. | It has the constraint's OID, or the index's if there is no constraint. |
| A transaction gave a mapped column's name to another column, updated the row, and renamed both back. The old value stayed fresh. | The decoder bound columns by name. | It also compares their indexes in the tuple. |
| An enum label was renamed and renamed back around an update. The temporary label was served. | The fingerprint had only the label. | It has the label's `xmin`. |
| 200 `SET`s of locked rows stopped all writes for 9.9 s, and then ended the session. | Waits of 100 ms added up on one connection. | A group shares 2 s of lock waits. The same test now measures 2.1 s. |
| After `create-log` on an old copy of the origin's directory, nodes returned lower versions than before. | Without the old log, nothing exposes an old copy. | `create-log` always renumbers a PostgreSQL origin from the clock, with a gap. |

The first three share a lesson: markers sample the catalogs, so the fingerprint needs something that a reversal cannot restore.
The window is not 10 ms, but a whole transaction or a whole outage of the origin.

Options that were rejected without a trial:

- The index's own OID would make each `REINDEX CONCURRENTLY` a gap.
- The `xmin` of a column's catalog row would make `SET NOT NULL` and column grants gaps.
- A column's tuple index in the fingerprint would make dropping any earlier column a gap. Instead, a moved column ends the session, and is
  a gap only if the reloaded catalogs still disagree.

## Wrong guesses

Old tuples with a default that was added without a rewrite, partitions with a dropped column, empty and NULL keys, foreign logical
messages, prepared transactions, and a restored server whose WAL had passed the origin's position were all handled correctly.

## Costs that remain

- A million-row transaction made every family refuse reads: the first fresh reply came after 11.1 s, and after 5.4 s when the table was not
  even mapped. The machine was oversubscribed.
- A new partition without `REPLICA IDENTITY FULL` makes every family refuse until `postgres-setup --apply` runs.
- One `TRUNCATE` was once counted as two gaps. The cause was not traced.
- `verify --chaos --size small --duration 45s --postgres`, seed 1, kept every promise but missed its last step at a load average above 200:
  `STRICT` reads were still refused after 3 minutes.
  One run of the same seed on ten reserved cores passed. That suggests CPU starvation, and does not prove it.

## The repeat after the fixes

The first repeat failed in one group, because the driver restarted the origin 300 ms after `SIGKILL`, and its port was still in use.
The driver now waits for the exit. All nine groups then passed in 72 s, with 28,635 writes and 75,113 fresh reads. The oldest replaced
value that was served as fresh was 1.71 s old. With all groups on ten cores, the million-row transaction took 22.9 s.

## A second audit

Another engineer who wrote none of the origin rechecked the five fixes on PostgreSQL 15.18 and 18.6, and read the code against the source of PostgreSQL, pgx and pglogrepl.
The fixes for swapped columns, locked rows and an old copy of the directory hold. **Those for the unique index and the enum label did not:** their tests read only with `STRICT`,
which waits for the gap, while plain reads got the wrong value until then.

| Fault | Cause | Fix |
| --- | --- | --- |
| `UPDATE`, then `ALTER ... USING price * 100` in one transaction: the price in between was fresh for up to 1.9 s. So were the temporary label and the absent key above. | Changes were published before the marker that showed the DDL. | A group is committed only after a fingerprint whose snapshot includes its transactions. |
| A partition that was created, filled and dropped between two markers left its rows for ever. A temporary parent or replica identity hid changes. | The fingerprint samples, and pgoutput names only the root in a change. | The decoder checks the partition's own Relation message. |
| A restore that lost a partly applied transaction was no gap. | The saved position was that of the transaction before. | The position is the partial transaction, which must come first again. |
| The text of `regclass` and `money` columns could change without a record. | It depends on names and on `lc_monetary`. | The first is refused, and the second is in the fingerprint. |
| On PostgreSQL 18, set-up made a table with a generated column reject the application's updates. From 15, so did a column list in another publication. | `REPLICA IDENTITY FULL` needs every column in every publication. | Stored generated columns are published, and the other cases refused. |
| Names that were swapped and swapped back between two markers could give a miss another column's value (found by reading). | Queries use names. | Each result's table OID and column numbers are checked. |
| `*` added to `synchronous_standby_names` was noticed only by the next session (found by reading). | Only a session's start checked it. | It is in the fingerprint. |
| One `TRUNCATE` was two gaps. | A marker that committed after it, with a snapshot from before it, started the generation with the old fingerprint. | Only a marker that starts once the cause is visible starts one. |
| A transaction that enlarged rows that it had already changed never spilled (found by reading). | A replaced change skipped the size check. | Changes are appended, and deduplicated at the commit. |

For the first, publishing only at markers was rejected: a marker's snapshot misses the commits that precede it by a millisecond, and a backlog has no markers. Waiting until every decoded
commit is visible was rejected too, since one `remote_apply` commit could then stop all reads. After 50 ms the origin waits only for a transaction that holds a DDL lock.
The first form of the fix dropped the pending group when a session ended, which made `DROP COLUMN` a needless gap; an existing test caught that.

Prepared transactions and a promoted standby with its own slot were correct, and now have tests. One delay is left, from reading: if only the replication connection dies
silently while two markers are undecoded, nodes refuse until TCP keepalive ends it.

## A third audit, of the evidence rules

A model that wrote none of the origin read it after the [rebuild](postgres-evidence.md). It checked these promises: no replaced row after 2 s, none at all for `STRICT`,
no uncommitted or invisible row, one value per version, no falling version on a node or gateway, no lost acknowledged write, no write or column beyond `writes` and `columns`,
an error for a misspelled key, an upgrade and a synchronized slot without a gap, and reads that resume.

### Faults

Each was suspected from the source, and failed as a test at dfeb8df. None had shown under load. 945bf9d fixes them, each with a mutant.

| Fault | Cause | Fix |
| --- | --- | --- |
| With `url = new,old` and both writable, the old row stayed fresh if the handshake with the new primary took over 250 ms. | The dial closed any other host after 250 ms in total, which is a few round trips. | The timeout applies to each reply. A host that is silent for that long is still skipped, which the guarantees now say. A distant standby that is listed first makes each dial longer. |
| Columns were swapped, updated and swapped back while the origin was stopped for its upgrade. The cost became the price. | The conversion took today's column versions as those from before the undecoded WAL. | A mapped column that was altered since the slot's `catalog_xmin` makes the upgrade a gap. |
| A `DEL` ran while table or column names were swapped between two markers. It was acknowledged, and the existing row read as absent. | A delete that finds no row leaves nothing in the stream to check. | Its transaction checks the names. The outcome is `UNKNOWN`. |
| A table was attached to a parent that has a row filter in the publication, updated and detached. The old row stayed fresh. | A filtered change has no Relation message, and all compared fields were restored. | The catalog row of the table or of one column must be the same as before. Attaching replaces them all. |
| `SET` of `10:00:00.96` in a `timestamp(1)` key inserted the row of `10:00:01`. | The key's spelling ignored the precision. | Such a key is an error. |

Wrong guesses: a partition whose concurrent detach is pending, names swapped in a rolled-back part of a streamed transaction, and a family's discard beside transfers and snapshots were all correct.

### Schedules

Each ran on real processes: two regions 20 ms apart, four nodes started from an export, and two gateways except in the upgrade. Two readers per server recorded skewed plain and `STRICT` reads
of 120 keys in each of five families (four in the upgrade). One SQL writer changed values, keys and TOAST columns under default, index and full identities, and read the table back after each statement as the oracle.
That limited it to 280-1,170 statements a run. The checker shares no code with Lodestar's. With the family discard removed, it reported 104,195 wrong reads.

| Schedule | Fresh answers at dfeb8df (PostgreSQL version) | At 945bf9d |
| --- | --- | --- |
| 27 schema, identity and partition changes, and two reloads | 270,967 (14) | 278,251 (18) |
| Family gaps beside wipes, snapshots, old disks, an old export, pauses, and kills of the origin and gateways | 214,845 (16) | 210,726 (16) |
| A synchronous standby's outage with a gap and an origin kill; a switchover, a failover and a crash | 138,887 (18) | 123,128 (18); 111,158 (15) |
| A rolling upgrade from 17bbe9b, origin first, with family gaps | 94,591 (15) | 96,883 (15) |
| DDL in streamed and prepared transactions, and while the origin is down | | 157,844 (14); 159,794 (18) |
| Misspelled keys, and reloads that narrow `writes` and `columns` | | 60,178 (17) |

No run broke a promise. The upgrade, and the switchover and failover on 18, caused no gap. These runs did not measure the budget.

### Tests that the rebuild changed

Three had lost a case, which is back: a generated column in `TestDecodedAndQueriedValuesAreEqual`, versions before 18 in `TestSetUpNeverMakesATableRejectUpdates`, and a gap during an invisible commit,
now `TestGenerationWaitsForAnInvisibleCommit`. The rules of five dropped mutants still exist, so each has a mutant again.

## A fourth audit, of the third's fixes

Another model read the origin at 4158cb4, most closely 945bf9d, f160f68 and 69d82b0. It found no fault in the last two. Two fixes of 945bf9d were
incomplete, for SQL that an application is unlikely to run. 68d43f4 completes them, with tests that failed before it and with mutants.

| Fault | Cause | Fix |
| --- | --- | --- |
| During an upgrade, one transaction swapped two columns, updated them, swapped them back, and ran `GRANT SELECT (ctid)`. On a fleet, 1,502 of 13,534 fresh reads were wrong: the cost was the price. | The check exempted the table's creator, which it took from the catalog row of `ctid`. | No transaction is exempt. |
| Two schemas were swapped, and swapped back during a `DEL` whose row a trigger then skipped. It was acknowledged, and the row read as absent. | The names were checked at one instant, and a schema's rename waits for no lock on a table. | The catalog rows of the schema, the table and the mapped columns must be the same before and after. This replaces the check in SQL. Any DDL on them, a grant too, can now make a concurrent `DEL` of an absent key `UNKNOWN`. |

Ten attempts at the second on a fleet, without the trigger, gave no wrong answer.

These schedules broke no promise, with SQL as the oracle. None measured the budget.

| Schedule (PostgreSQL version) | Fresh reads at 4158cb4 | With the fixes |
| --- | --- | --- |
| Schema changes (18) | 267,643 | 267,626 |
| Gaps beside faults of nodes (16) | 218,066 | 216,575 |
| Switchover, failover and crash (17) | 130,197 | 147,894 |
| Rolling upgrade (15) | 106,315 | 109,279, with no gap at the upgrade |
| DDL in streamed and prepared transactions (14) | 158,680 | 162,018 |
| Misspelled keys and reloads (17) | Did not start: its port was in use | 62,230 |
| Replication origins, temporary parents with row filters, `MERGE`, and `SIGTERM` during writes (18) | 124,502 | Not run |

## A fifth audit, of the final code

Another model read the origin at 0794097, most closely 68d43f4, the export, the stream and the decoder. It found no wrong answer, lost write or leak.
The nine earlier schedules broke no promise in 1,101,244 fresh reads on PostgreSQL 14 to 18. Neither did these new ones, with the same oracle. None measured the budget.

| Schedule (PostgreSQL version) | Fresh reads | Exports installed on wiped nodes; refused |
| --- | --- | --- |
| Exports while keys move, TOAST values stay unchanged, and the schema changes (15) | 85,649 | 4; 2 |
| One schema change in the middle of each export's scan (18) | 101,292 | 1; 5 |
| Exports from a standby that lags by 1.5 s (17) | 56,778 | 2; 1 |
| TOAST values in streamed `COPY`, `ON CONFLICT` and 2,501 subtransactions, also while the origin is down (18) | 107,785 | |
| Two open streams, one large enough to spill, with nested savepoints and kills of the origin (14) | 60,693 | |

The last one failed at first, with no wrong value: reads did not resume, because three restarted origins found their port in use and exited. The driver had waited only for the
killed process's main thread. The figure is from one run that waits for all threads, beside fewer other fleets.

Two replaced tests had lost a case, which is back. `TestSecondLogOfAPostgresOriginStartsAboveEveryVersion` passed even if `create-log` did not renumber an existing directory, which is now a mutant.
`TestHeadlineSaysWhatClientsGetAndWhy` lacked a violated budget beside a warming node.
