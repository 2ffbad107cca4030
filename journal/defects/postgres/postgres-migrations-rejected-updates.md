# Ordinary migrations made the application's updates fail

- **Found by** a model tester who adopted Lodestar for a shop.
- **Symptom.** After a unique constraint was dropped and added again in one transaction, every `UPDATE` failed with `does not have a replica identity`. So did those of a table whose mapping had been removed.
- **Cause.** The set-up made the application's index the replica identity, which a new index does not take over. And it never undid anything for a table without a mapping.
- **Fix.** The identity is the primary key, as `DEFAULT`, or an index of the set-up's own. That includes the primary key's columns, so it enforces nothing new. The set-up moves an existing identity there.
  It also removes unmapped tables from the publication, with its identities and indexes. It spares those that the running origin maps, which holds an advisory lock for each.
  Otherwise a second fleet's config with the same `slot`, or a set-up before a rolling change, would stop a family that is in use.
- **Rejected, except [where an index does harm](postgres-identity-index-conflicts.md).** `REPLICA IDENTITY FULL` survives the loss of any index, but logs each old row, and from version 18 a new generated column fails all updates. An event trigger needs a superuser.
- **Not fixable.** PostgreSQL rejects the updates of any published table without an identity, and each kind of identity has a migration that breaks it. The set-up prints that as the cost of its statements, before it runs any.
- **Tests.** `TestMigrationOfAKeysConstraintRejectsNoUpdate`, `TestSetUpUndoesItsChangesOnceATableIsUnmapped`.
- **Cost.** One more index on each table or partition whose key is not its primary key. The role keeps its grants on an unmapped table, because it may have had them before.
