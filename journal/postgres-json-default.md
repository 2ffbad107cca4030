# A json default stopped every family

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** The catalog query failed on `\u0000`.
- **Cause.** It converted each column's default to `jsonb`.
- **Fix.** A default that `jsonb` may reject is taken as text. Other definitions keep their stored hashes.
- **Test.** TestDefaultThatJSONBRejectsIsNoGap.
- **Cost.** One gap at the upgrade for a mapped column whose added default matches the pattern.
