# An existence filter answered for a family that it was not built from

- **Found by** independent model testers of the operator's tools and of the PostgreSQL origin.
- **Symptom.** A node restarted with a new table in its file, before `reload`. It answered a fresh nil for that table's rows, under `STRICT` too.
- **Cause.** The node took the filter's families from its own configuration. A removed family or a changed `keys` pattern had the same effect.
- **Fix.** A filter of PostgreSQL records the key patterns of its export (format version 3), and keeps them in snapshots and transfers. The node no longer reads the mappings.
- **Tests.** `TestFilterAnswersOnlyForTheMappingsOfItsExport` in `internal/connector/postgres`; `TestFilterKeepsItsScopeInTransfersAndSnapshots` and `TestFilterWithoutScopeAnswersNoKeyOfExternalOrigin` in `internal/cache`.
- **Cost.** Earlier snapshots of a PostgreSQL fleet load whole, but their filters answer nothing, because their families are unknown: an absent key costs one origin read until a new
  export is installed. A node of the earlier release gets no such filter from a donor, and cannot load an export that has one.
