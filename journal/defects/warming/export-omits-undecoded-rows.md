# An export omitted rows with unchanged TOAST values

- **Found by** an independent model tester of the known issues.
- **Symptom.** None of 1,000 such rows was local after a successful export.
- **Cause.** The store holds only an invalidation for such a change, and the export skipped those.
- **Fix.** The export reads them as a miss does, and keeps a value whose version is the one at the export's offset.
- **Tests.** `TestExportHoldsRowsWhoseChangeLackedItsToastValue`.
- **Failed or rejected.** Using the scanned value, as `warm` does, would be wrong for a lagging standby.
- **Cost and limits.** Each such row takes a second permit, and is read from the primary even with `--standby`.
