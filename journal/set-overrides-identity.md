# SET overrode an identity column

- **Found by** an independent model tester of a shop's database.
- **Symptom.** The application's next INSERT failed.
- **Cause.** The insert overrode GENERATED ALWAYS.
- **Fix.** It is an error, as in SQL.
- **Tests.** `TestSetDoesNotOverrideAnIdentity`.
- **Cost.** SET cannot create such a row.
