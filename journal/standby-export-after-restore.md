# A standby export had rows of a lost history

**Found by** an independent model tester of the documented limits.

**Symptom.** After a restore on the same timeline, a kept standby replayed the new WAL over the lost rows, and its export was served as fresh.

**Cause.** A replayed marker was taken to prove all earlier WAL. PostgreSQL checks only that a record points to its predecessor's position.

**Fix.** If the origin loses its position across a restart of the primary on one timeline, it stores that, and standby exports fail until the standby shows the operator's confirmation.

**Tests.** `TestStandbyExportAfterARestoreNeedsAConfirmation`.

**Cost.** A slot lost across a restart, or a lost origin disk, needs the confirmation too.

**What remains.** A restore that the origin cannot observe: before the fleet existed, or of a copy taken while the origin was stopped. The standby then differs from a healthy one only in
its rows. Comparing them would decide it, but scans the primary, which a standby export exists to avoid; it was not built. `TestStandbyExportAfterAnUnobservedRestore` is an expected failure.
