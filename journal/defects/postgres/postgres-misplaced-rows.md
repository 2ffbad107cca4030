# Rows in another shard's database were silently absent

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** No log line or command named them.
- **Cause.** Each origin dropped other shards' keys.
- **Fix.** The stream, scans and exports count and log keys whose shard has another URL.
- **Test.** TestRowsOfAnotherDatabaseAreReported.
- **Cost.** Two spellings of one database's URL cause false warnings, so readiness is not affected.
