# A new partition was a gap if every column had a default

- **Found by** a model tester of the PostgreSQL connector, on real processes.
- **Symptom.** `CREATE TABLE ... PARTITION OF` discarded the family, and refused it until the database's open writers had ended.
- **Cause.** A partition counted as created empty only if an inherited column's catalog row had the creating command's ID. The next command ID rewrites each column that has a default.
- **Fix.** That ID counts too. An insert before an `ATTACH PARTITION` in the creating transaction uses an ID of its own, so the attachment then has a later one.
- **Rejected, not built.** Comparing with the row in `pg_attrdef`, since `SET DEFAULT` after an attachment passes that.
- **Test.** `TestNewPartitionWithOnlyDefaultedColumnsIsNoGap`, which also fills and attaches tables in one transaction.
