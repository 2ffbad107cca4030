# Lock waits added up and failed other tables' writes

**Found by** an independent model tester of [the earlier fix](postgres-locked-partition.md).

**Symptom and cause.** The one write connection was always waiting for a lock. The counts are failed writes, of 160 to an unlocked table, on real processes.

| Trigger | Cause | Before | After |
| --- | --- | ---: | ---: |
| SQL sessions update one row in transactions of 40 ms | Only timeouts counted, so a wait that succeeded was free. | 147 | 0 |
| A table with 8 families is locked | The probe of each family waited for 100 ms, outside the table's limit. | 147 | 0 |
| Rows of 8 tables are locked | Nothing bounded the sum over tables. | 37 | 0 |

**Fix.** Every wait counts against its table's 200 ms and the connection's 400 ms, whether a statement is parsed or run. Beyond those, `lock_timeout` is 1 ms for a second, and the
tables share the 200 timeouts of that length. To count waits that succeed, the writer samples its backend's wait event every 20 ms while a group runs.

**Rejected, not built.** Charging each write's duration: a standby, a slow trigger or a busy server would then shorten the timeouts too.

**The same mistake elsewhere.** Misses wait 25 ms for each locked family, on four connections. With 80 locked tables, another table's misses took up to 0.47 s, and none failed. That is unchanged.

**Tests.** `TestLockWaitsThatSucceedAreBounded`, `TestLockWaitsOfAllTablesAreBounded` and `TestFamiliesOfALockedTableShareItsLockWaits` failed before. `TestShortLockTimeoutsOfAllTablesAreBounded` covers the shared count.

**Cost.** Up to 50 queries of `pg_stat_activity` a second under write load. Most writes of a row that is nearly always locked are refused: 225 of 240 in the first case.
While several tables are locked, a brief lock refuses a write of any table.
