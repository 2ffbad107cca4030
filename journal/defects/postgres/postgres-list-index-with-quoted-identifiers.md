# A list with a text parent found no index under `quote_all_identifiers`

- **Found by:** seed 103 of the PostgreSQL model. No release had lists.
- **Symptom:** `postgres-setup` reported a missing index that existed, and the list was refused.
- **Cause:** the check that an index compares exactly matched its type's name with `pg_catalog.text`, which that setting prints with quotes. Batches of such keys used the same check.
- **Fix:** both places that compare such a name share one function, which ignores the quotes.
- **Test:** `TestListOfATextParentFindsItsIndexWhenAllIdentifiersAreQuoted`, which failed without the fix. The seed's reduced plan passes.
