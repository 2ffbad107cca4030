# A periodic TRUNCATE failed every export

- **Found by** an independent model tester of histories.
- **Symptom.** With a one-row table that was truncated every 5 s, each export failed after it had read all other tables.
- **Cause.** An export fixed every family's generation at its start.
- **Fix.** It keeps the scans whose generations last, and scans the other families again, up to 10 times.
- **Tests.** `TestExportScansATruncatedTableAgain` failed without it.
- **Cost.** The rows of an outdated scan keep their temporary space until the export ends.
