# A column default stopped every family

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** The catalog query failed on a `json` default with `\u0000`, and the error was a gap of all families.
- **Cause.** The query converted each column's default to `jsonb`. Any lasting error of the applier's queries counted as one of the stream.
- **Fix.** A default is taken as text if it has `json` text that `jsonb` may reject, or a type whose cast to `json` runs a user's function. Other definitions keep their stored hashes. Only the stream's own errors abandon the history.
- **Rejected.** A pattern for the texts that `jsonb` rejects missed casts that fail. Taking every `json` default as text changed its stored hash, and an independent model tester showed the gap at the upgrade.
- **A fault of the pattern,** found by another independent model tester: lone surrogates that each followed a literal backslash counted as a pair. A pair now needs hexadecimal digits, and runs of backslashes that quoting alone can produce.
- **Test.** TestDefaultThatJSONBRejectsIsNoGap, TestDefaultThatJSONBAcceptsKeepsItsStoredDefinition, TestFailedQueryOfTheApplierIsNoGap.
- **Cost.** One gap at the upgrade for a mapped column with such a default that did convert.
