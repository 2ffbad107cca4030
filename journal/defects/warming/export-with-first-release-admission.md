# An export blamed the connection for admission servers that were too old

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** During an upgrade from 17bbe9b, an export failed after a minute with "no admission server was connected", while two were ready.
- **Cause.** An export borrows permits of the budget, and the first release's admission servers have no message with which to lend them.
- **Changed.** The error names that cause, and the changelog says to upgrade one admission server first. The export still fails until then: `TestScanProceedsWithOnlyServersOfVersion1` is an expected failure.
- **Rejected without being built.** Reading without permits would exceed the budget. Taking shares back from those servers would be a second way to lend, for the middle of one upgrade only.
