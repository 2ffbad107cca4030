# A value column dropped a timestamp's offset

**Found by** an independent model tester of the clients.

**Symptom.** With `value_column` and `time_format = "rfc3339"`, a `SET` of `2024-02-29T10:00:00+02:00` was acknowledged, and stored 10:00 in a `timestamp`.

**Cause.** Only the fields of a JSON value were converted to UTC.

**Fix.** Both kinds of value pass through one conversion, which now also holds the test of the setting. No other path parses a value.

**Test.** `TestValueColumnAppliesTheOffsetOfAnRFC3339Time` failed without the fix.

**Cost.** With that setting, such a column too rejects forms other than ISO 8601.
