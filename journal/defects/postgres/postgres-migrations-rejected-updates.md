# Ordinary migrations made the application's updates fail

- **Found by** a model tester who adopted Lodestar for a shop.
- **Symptom.** After a unique constraint was dropped and added again in one transaction, every `UPDATE` failed with `does not have a replica identity`. So did those of a table whose mapping had been removed.
- **Cause.** The set-up made the application's index the replica identity, which a new index does not take over. And it never undid anything for a table without a mapping.
- **Fix.** The identity is the primary key, as `DEFAULT`, or an index of the set-up's own. That includes the primary key's columns, so it enforces nothing new. The set-up moves an existing identity there.
  It also removes unmapped tables from the publication, with its identities and indexes. It spares those that the running origin maps, which holds an advisory lock for each.
  Otherwise a second fleet's config with the same `slot`, or a set-up before a rolling change, would stop a family that is in use.
- **Rejected, except [where an index does harm](postgres-identity-index-conflicts.md).** `REPLICA IDENTITY FULL` survives the loss of any index, but logs each old row, and from version 18 a new generated column fails all updates. An event trigger needs a superuser.
- **Not fixable.** PostgreSQL rejects the updates of any published table without an identity. Each index has a migration that drops it, and from version 18 a generated column breaks `FULL`. On 15 to 17, no migration of the table is known to break `FULL`. The set-up prints that as the cost of its statements, before it runs any.
- **Tests.** `TestMigrationOfAKeysConstraintRejectsNoUpdate`, `TestSetUpUndoesItsChangesOnceATableIsUnmapped`.
- **Cost.** One more index on each table or partition whose key is not its primary key. The role keeps its grants on an unmapped table, because it may have had them before.

## Regressions of that fix

A second model tester found these on real processes.

- **A second fleet's set-up unpublished the owner's tables**, if it kept the default slot. The advisory locks are absent while the origin restarts, and release 5d96ac2b takes none.
  A table is now removed only if the slot has no owner, or a backend holds one of those locks. The cost is that a stopped fleet's set-up only prints a note. Test: `TestSetUpRemovesNoTableOfAStoppedOwner`.
- **The new identity stopped a subscription of the table**, whose publisher did not send the added columns. Such a table now keeps a sufficient identity, and goes from `DEFAULT` to `FULL`,
  under which the subscription still uses the primary key. Any other change is left to the operator, with that cost. Test: `TestSetUpKeepsTheKeyOfASubscriber`.
- **Dropping the primary key's column dropped the index.** Before version 18, a table without a generated column now gets `FULL`, at the cost of each old row in the WAL. Test: `TestReplacementOfThePrimaryKeysColumnRejectsNoUpdate`.

## Open

- **The last of those remains on version 18**, where its test is an expected failure, and for a table with a generated column. There `FULL` fails all updates after a virtual column is added, and the application's index after any replacement of its constraint.
  Both were judged more frequent, without a measurement. An own index on only the key's columns would survive all three, but keeps enforcing a dropped constraint, and adds races to `ON CONFLICT ON CONSTRAINT`. The table below has both.
  The set-up names the index's columns and the statement that such a migration needs, before it changes anything. Test: `TestSetUpNamesTheMigrationsThatDropItsIdentityIndex`.

## Shards

With shards in one database, the set-up left the application's index as the identity, because it took the other shards' publications for foreign ones.
They now count only for the columns that they omit. Test: `TestSetUpOfShardsReplacesTheApplicationsIdentityIndex`.

## No identity is harmless on version 18

Each identity was tried in SQL on a published table with a `serial` primary key and a unique constraint on the key. The upserts were 40,000 `ON CONFLICT ON CONSTRAINT` statements from four connections, four for each new key.

| Identity | Constraint replaced | Primary key's column replaced | Virtual column added | Duplicate after the constraint is dropped | Failed upserts |
| --- | --- | --- | --- | --- | --- |
| The application's index, as in release 5d96ac2b | Updates fail | | | Updates fail | 0 |
| An own index with the primary key, as now | | Updates fail | | | 0 |
| `FULL`, with `publish_generated_columns = stored` | | | Updates fail | | 0 |
| An own index on only the key | | | | Rejected | 197 |

- **`FULL` was built (6421ba4a), and removed.** It passed `TestReplacementOfThePrimaryKeysColumnRejectsNoUpdate`, and failed `TestSetUpNeverMakesATableRejectUpdates`, which adds a virtual column, the default kind on version 18.
  It also logs each old row, and its change of the publication discards a running fleet's entries.
- **The index on only the key was not built.** It fails statements without any migration, and does not help a second key beside a family on the primary key, whose identity needs that column.
- **Untried.** An event trigger could repair the identity within the migration, but only a superuser can create or restore one.
  An origin that owned the publication could remove a table that has lost its identity, which shortens the failures to about a marker's interval while it runs.
