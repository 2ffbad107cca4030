# Triggers ran with the origin's output settings

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** `updated_at` was stored 9 hours early.
- **Cause.** Every connection had the settings for printing values.
- **Fix.** The writer keeps the role's time zone, styles, isolation level and row security. Only `array_nulls` stays forced, for the syntax of parameters.
- **Test.** TestWriteRunsWithTheSettingsOfAnOrdinarySession.
- **Cost.** A `timestamptz` without an offset is now in the role's time zone, unless `time_format` is `rfc3339`.
