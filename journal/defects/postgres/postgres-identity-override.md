# SET overrode GENERATED ALWAYS

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** The application's next `INSERT` failed.
- **Cause.** `OVERRIDING SYSTEM VALUE`.
- **Fix.** Such a family only updates, and a missing row is `ERR`.
- **Test.** TestSetDoesNotOverrideAnIdentity.
- **Cost.** Such rows must be inserted in SQL.
