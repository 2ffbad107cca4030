# The slot's record failed dumps, locked out its owner, and hid from other roles

- **Found by** two model testers, on real processes.
- **Symptoms.** After the first start, `pg_dump` failed for every role but the origin's and superusers. After `pg_restore --no-owner` or `REASSIGN OWNED`, the origin refused all reads from its next reconnect.
  A second fleet with another role took the slot after a failover had lost it.
- **Cause.** The record was a large object that only its owner could read, at one OID for each role.
- **Fix.** Every role may read each of Lodestar's large objects. The record's OIDs depend only on the slot, and a role that cannot write the current record [writes a later generation](../../decisions/slot-owner.md#a-record-for-all-roles).
  The first session moves a record of 5d96ac2b there, and shares the role's older objects.
- **Tests.** `TestBackupRoleCanDumpTheDatabase`, `TestOwnerKeepsItsSlotAfterItsRecordIsReassigned`, `TestFleetOfAnotherRoleDoesNotTakeALostSlot`, `TestRecordsOfRelease5d96ac2bAreMigrated`.
- **Cost.** Every role can read the fleet's ID and budget. Only its owner or a superuser can restore or remove such an object, which the set-up says.
- **Open.** `pg_restore --no-owner --no-acl` omits the grant, and the origin repairs only its own objects, so other roles' dumps fail again. Untried: a grant by the set-up, through `--admin-url`.
