# A row that `MERGE` had deleted stayed fresh

- **Found by** a model tester, from memory of PostgreSQL's release notes, and then shown on 16.4.
- **Symptom.** One transaction removed a table's replica identity, deleted a row with `MERGE`, and restored the identity. `STRICT` reads still returned the row.
- **Cause.** Before a fix of September 2025, `MERGE` skipped the check that rejects such a delete, and pgoutput sends nothing for it. The origin left the identity to the check of decoded changes.
- **Fix.** Before 15.15, 16.11 and 17.7, a table's definition includes the versions of its row in `pg_class` and of its identity's row in `pg_index`. Nothing else shows a change that was reverted.
- **Tests.** `TestRestoredReplicaIdentityIsAGapOnlyWhereMergeIsUnchecked`, and `TestMergeWithoutAReplicaIdentityLeavesNoDeletedRow`, which fails without the fix on 16.4.
- **Cost.** On those releases, most `ALTER TABLE` statements, a `GRANT` on the table and `VACUUM FULL` are gaps. So is the upgrade of Lodestar, and later that of the server.
