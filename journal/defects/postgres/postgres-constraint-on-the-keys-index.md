# A constraint on the key's index failed every export

- **Found by** a model tester of the PostgreSQL connector, on real processes.
- **Symptom.** After `ADD CONSTRAINT ... USING INDEX`, each export failed with `interrupted 10 scans in a row`, and a later `GRANT` was a gap.
- **Cause.** A definition identifies the key's index by its constraint, but the stamp did not cover `pg_constraint`. The watcher kept the old definition, and each new connection had the new one.
- **Fix.** The stamp covers the table's unique constraints, and the casts to `json`, the other omission on which a definition depends. A definition continues one that had the same index without its constraint. Stored hashes are unchanged.
- **Tests.** `TestConstraintOnTheKeysIndexFailsNoExport`, `TestConstraintOnTheKeysIndexChangesTheStampAndKeepsTheDefinition`. None covers the casts.
- **Cost.** Two more index scans of the catalogs for each table in each marker and query, which were not measured.
- **Not tried.** The stamp also lacks the names of operators and of their schemas. No definition depends on those, but statements do.
