# A login with another role could not see its own backends

**Found by** an independent model tester of the PostgreSQL writer.

**Symptom.** Under `ALTER ROLE login SET role = group`, one `SET` during a synchronous standby's outage refused all reads from 12 s later on.

**Cause.** PostgreSQL shows a backend's wait event, and allows its termination, only to a current role with the privileges of its login. The origin took the wait for a hang, and no later session could start.

**Fix.** Each query of `pg_stat_activity` resets the role for its transaction.

**Test.** `TestLoginWithAnotherRoleSeesItsWritersWaitForAStandby` failed before. **Cost.** None.
