# A listed standby's smart shutdown did not end

**Found by** a model helper, as a lead, and reproduced by a model developer.

**Symptom.** `pg_ctl stop -m smart` on a listed standby failed after its timeout. Under the previous release it took 0.1 s.

**Cause.** The [check of every host](postgres-former-primary.md) keeps a connection to each, and a smart shutdown waits for all connections.

**Fix.** The origin closes that connection once the server refuses a login because it is stopping. The shutdown takes 0.1 s again.

**Test.** `TestListedStandbyStopsInSmartMode` failed before. **Cost.** None. Such a server already counted as down.
