# One locked table stopped the scan of all

- **Found by** an independent model tester of the known issues.
- **Symptom.** `warm` timed out after 0 rows, and the unlocked table stayed cold.
- **Cause.** One cursor covered all families in order.
- **Fix.** The cursor has a position for each family. One whose page fails moves behind the others.
- **Tests.** `TestScanPassesLockedTables`.
- **Cost and limits.** A scan that spans the origin's upgrade starts again from the first row.
