# Versions fell, or passed 2^53, after create-log

**Found by** an independent model tester of the documented limits, and independent model testers of histories and of clients.

**Symptom.** Versions fell if `vacuumlo`, a role change or a restore hid two records. After 52 runs they passed 2^53, and JavaScript clients rounded them.

**Cause.** Each record moved the start 2^47 ahead of the clock.

**Fix.** A start is 2^52 plus the time, on which the command's clock and the database's must agree within 30 s. It therefore needs no record. The record holds that time too, and
if the clocks are behind it, the start advances from the recorded one: by a minute if the accepted skew explains that, and otherwise by 2^46.

**Tests.** `TestVersionsRiseAfterAnAcceptedSkew`, `TestVersionsRiseWithoutRecordsAndStayExactAsDoubles`, `TestVersionsRiseAboveARecordWithoutClocks`, `TestWrongClockReservesNoVersions`, `TestVersionsRiseAfterARestoreErasedTheLastRecord`.

**Failed.** The first fix accepted a wrong clock, and also advanced by a sixteenth of the WAL. Either put a start ahead of the clock, where only its record knew it. An independent model tester
made versions fall with right clocks: 1 GiB of WAL, `create-log`, `vacuumlo`, `create-log`. Both rules are deleted. Two tests that ran with a wrong clock now expect the refusal, or plant the record of such a run.

**Rejected, not built.** Refusing without a record: a restore that erases all records looks like a first recovery. A bound that the running origin renews in the database: its failure would stop reads.

**Cost.** `create-log` refuses while the two clocks differ. Versions are near 6.3e15 after the first run.

**What cannot be decided.** If both clocks are wrong alike, and either the records are erased too or the clocks are set back by nearly the whole life of the last log, the command reads
exactly what it would read in a right run at that time.
