# A column default stopped every family

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** The catalog query failed on a `json` default with `\u0000`, and the error was a gap of all families.
- **Cause.** The query converted each column's default to `jsonb`. Any lasting error of the applier's queries counted as one of the stream.
- **Fix.** A default is taken as text if its type contains `json`, or a type with a cast to `json`. Other definitions keep their stored hashes. Only the stream's own errors abandon the history.
- **Rejected.** A pattern for the texts that `jsonb` rejects missed casts that fail.
- **Test.** TestDefaultThatJSONBRejectsIsNoGap, TestFailedQueryOfTheApplierIsNoGap.
- **Cost.** One gap at the upgrade for a mapped column of such a type that was added with a default.
