# A timestamp's offset was dropped

- **Found by** an independent model tester of a shop's database.
- **Symptom.** `10:00:00+02:00` was stored as 10:00 UTC.
- **Cause.** The writer passed on input that PostgreSQL silently alters.
- **Fix.** Such a field is stored exactly or rejected.
- **Tests.** `TestJSONFieldIsStoredExactlyOrRejected`.
- **Cost.** None measured.
