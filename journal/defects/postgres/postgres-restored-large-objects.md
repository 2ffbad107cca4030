# `pg_dump` failed after a restore without privileges

- **Found by** a model tester.
- **Symptom.** After `pg_restore --no-owner --no-acl`, a backup role got `permission denied for large object`, and nothing reported it.
- **Cause.** The restoring role owns Lodestar's records, so the origin's role can neither read nor share them.
- **Fix.** Such a restore needs the set-up anyway, for its grants. That finds an unshared object of another role at the OID of the slot's first record, and shares those of that owner which start like a record.
  The statement checks the contents itself, because only the administrator can read them.
- **Test.** `TestSetUpSharesTheRecordsOfARestoreWithoutPrivileges`, which also checks that the application's object stays private.
