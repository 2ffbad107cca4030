# A stored column that was added under `FULL` failed every update

- **Found by** a model tester of the operator's tools, on PostgreSQL 18.
- **Symptom.** The set-up gave a list's table `REPLICA IDENTITY FULL`. After a migration added a stored generated column, each update failed, and the set-up still reported a ready database.
- **Cause.** It asked for `publish_generated_columns` only if the table already had such a column, and only before its publication.
- **Fix.** For any table under `FULL` it sets that option in a new publication, or once the table has a stored column. Otherwise it prints the statement as a note, because the change discards every family. It also reports a virtual column.
- **Test.** `TestStoredColumnThatIsAddedUnderAFullIdentityRejectsNoUpdate`.

The same tester found that two lists of one parent column got two equal indexes, because their problems' descriptions differed. `TestListsOfOneParentColumnShareAnIndex` covers that.
The set-up now says that its index outlasts the fleet and constrains column lists, and the manual has the clean-up. No command runs that.
