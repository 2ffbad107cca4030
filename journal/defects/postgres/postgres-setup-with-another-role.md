# The set-up granted to the login instead of its role

**Found by** a model tester, and reproduced by a model developer.

**Symptom.** Under `ALTER ROLE login SET role = other`, `postgres-setup --apply` repeated its grants and failed.

**Cause.** It checked the privileges of `current_user`, and granted them to `session_user`. The slot had the reverse mistake: the set-up gives `REPLICATION` to the login, but PostgreSQL's slot functions check the current role.

**Fix.** Privileges go to `current_user`, and `REPLICATION` to the login. The statements that create and drop the slot reset the role for their transaction.
The other uses are right: `pg_stat_activity` names the login, and a large object belongs to the current role.

**Test.** `TestSetupGrantsToTheRoleThatTheLoginSets` failed before. **Cost.** None.
