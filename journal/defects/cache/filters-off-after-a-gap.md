# Existence filters stayed off after a gap

**Found by** a model review of the project's history and documented limits.

**Symptom.** After one `TRUNCATE`, nodes dropped the filters of all families, and no later export had one. One family with a time in its keys had the same effect on exports. Each first read of an absent key then took budget.

**Cause.** A filter answered with version 0, which is below an absent key's version after a gap.

**Fix.** A filter records, for each family, the version of its absent keys. An export leaves out only the families that it cannot answer for, and a gap removes only its own family from the filters on the nodes.

A node used to skip adding a written key to the filter if its entry had a version. After a gap a key that was never written has one too, and a filter that arrived later would have denied its row. That shortcut now applies only to the simulated origin.

**Tests.** `TestExportAfterAGapHasAnExistenceFilter`, which was an expected failure, and `TestFirstWriteAfterAGapReachesAFilterThatLacksTheEntry`. Mutants in `pruning.toml` remove the narrowing and restore the shortcut.

**Cost.** One filter lookup for each record from PostgreSQL. The family that had the gap has no filter until the next export, because only a scan of its table can list its keys.
