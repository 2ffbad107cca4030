# Versions fell, or passed 2^53, after create-log

**Found by** an independent model tester of the documented limits, and independent model testers of histories and of clients.

**Symptom.** Versions fell if `vacuumlo`, a role change or a restore hid two records. After 52 runs they passed 2^53, and JavaScript clients rounded them.

**Cause.** Each record moved the start 2^47 ahead of the clock.

**Fix.** A start is 2^52 plus the later of two clocks, the command's and the database's. The record holds both readings and the WAL position. If both clocks show the same
time since the last record, the start advances by that time, or by a sixteenth of the WAL if that is more. Otherwise it advances by another 2^46.

**Tests.** `TestVersionsRiseWithoutRecordsAndStayExactAsDoubles`, `TestVersionsRiseAboveARecordWithoutClocks`.

**Rejected, not built.** Refusing without a record: a restore that erases all records looks like a first recovery. A bound that the running origin renews in the database: its failure would stop reads.

**Cost.** Versions are near 6.3e15 after the first run, which leaves room for about 38 runs with a wrong clock. One case is weaker than before: both clocks set back
together by nearly the whole life of the last log, while that log assigned more than one version per 16 bytes of WAL.

**What remains.** A start that is ahead of the clock, after a wrong clock or WAL that averaged over 16 MB/s, is known only from its record. If that is erased too, nothing
that `create-log` reads shows it. `TestVersionsRiseAfterAWrongClockAndErasedRecords` is an expected failure.
