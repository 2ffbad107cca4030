# A lock on one partition failed other tables' writes

**Found by** an independent model tester of the PostgreSQL origin.

**Symptom.** While one partition was locked in `SHARE` mode and got 30 writes a second, 207 of 240 writes to another table were refused or `UNKNOWN`.

**Cause.** All writes share one connection. The probe for a locked table locks only the root, and a timeout blocked only its own key, so each write waited for its own 100 ms.
Many locked rows, or a lock that a trigger or foreign key needs, had the same effect.

**Fix.** The writer bounds the waits of a table, whatever is locked. Once two of its keys have timed out, its writes wait for 1 ms for the next second, and after 200 of those timeouts they are refused unsent.
The short timeouts do not extend that second. The writer reads results whenever the timeouts of the unread writes add up to 200 ms, so this also works within one burst.

**Rejected, not built.** Refusing the whole table after two timeouts: two locked rows would stop the writes of all others. A connection for each table: a client's writes to different tables must stay in order.

**Tests.** `TestLockedPartitionDelaysOtherTablesForABoundedTime` reads the `lock_timeout` of each write from a column default, and fails without the fix. It replaces an expected failure that
required most writes to be refused unsent. On real processes, all 240 writes were acknowledged.

**Cost.** A group of writes takes up to 10 round trips instead of one. A locked table still delays other writes by up to about 400 ms once a second. While two keys of a table are locked, a brief lock on a third refuses its write.

**Later.** Once a burst was applied in groups of 256 writes, the second could end during each group on a slow server, and 898 of 900 writes waited for the lock. A table that has used
its short timeouts is now refused for a full second after the last. `TestTableIsRefusedForAFullDelayAfterItsShortLockTimeouts` failed before that.
