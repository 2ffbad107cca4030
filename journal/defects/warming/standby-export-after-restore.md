# A standby export had rows of a lost history

**Found by** an independent model tester of the documented limits.

**Symptom.** After a restore on the same timeline, a kept standby replayed the new WAL over the lost rows, and its export was served as fresh.

**Cause.** A replayed marker was taken to prove all earlier WAL. PostgreSQL checks only that a record points to its predecessor's position.

**First fix.** If the origin lost its position across a restart of the primary, standby exports failed until the operator confirmed the standbys. That missed a restore before the fleet existed,
or of a copy taken while the origin was stopped: `TestStandbyExportAfterAnUnobservedRestore` exported the price 999 instead of 1.

**Fix.** No observation is needed any more. Every standby export needs a confirmation that names the primary's run, the standby's run, its replication connection and the origin's last discontinuity.
No restore of either server keeps all four. It is checked before and after the scan.

**Tests.** That test, and one of the confirmation, which the third fix removed.

**Rejected.** A unique value written after the export began proves nothing: the markers are such values, and the standby in that test replays them. It differs from a healthy one only in its rows.
Comparing those would need no operator, but scans the primary, which a standby export exists to avoid.

**Cost.** One SQL statement for the first standby export after any restart or reconnect, which also fails an export in progress. An operator who confirms a standby that predates a restore still gets its rows.

**Third fix,** after an independent model reviewer named those two costs as the same bug. The confirmation is deleted, and with it the check of replayed markers and its limit of 10 minutes of lag.
The primary sends a digest of each row of a page, the standby's rows are accepted up to the first that differs, and the next page is then the primary's. Every exported row is thus one that the primary showed.
Transaction IDs and tuple positions would be cheaper to compare, but both histories assign the same ones.
Tests: `TestExportFromAStandbyOfAnotherHistoryHasThePrimaryRows`, `TestDigestsMatchEqualRowsOfAnyType`, and `TestStandbyExportAfterAnUnobservedRestore`, which now requires the right rows.
The cost: the primary reads and hashes every row, and a row takes two to three permits. The standby saves only the transfer of the values.
