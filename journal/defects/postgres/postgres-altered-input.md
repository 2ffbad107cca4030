# A SET stored another value than it was given

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** An offset was dropped, a lone surrogate became U+FFFD, and `30` in an `interval day` column became zero.
- **Cause.** Parse failures were ignored, and parameters have no type modifier.
- **Fix.** Times are converted or rejected, lone surrogates are rejected, and an interval is read with its column's modifier.
- **Test.** TestJSONFieldIsStoredExactlyOrRejected, TestIntervalIsReadInItsColumnsUnit.
- **Cost.** With `rfc3339`, times outside ISO 8601 are `ERR`.
