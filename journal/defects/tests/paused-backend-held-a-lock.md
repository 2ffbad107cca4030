# A test hung after it paused a PostgreSQL backend

**Found by** a full test run: `TestUndecodedValueIsNotServedAtALaterVersion` timed out in a login.

**Cause.** `pauseBackend` saw an idle backend, but its signal arrived during the next `BIND`. Every later login stayed in its initialization, presumably behind an internal lock of that backend.

**Fix.** The helper checks after the signal that the backend is in a wait, and otherwise resumes it and tries again. No test's assertions, limits or timing changed.

**Failed.** The first form selected the backend anew for each try. `TestBudgetHoldsInTheServersLog` selected by a statement that is rarely current, and timed out. Even one selection took up to 51 s on contended cores, so that test now takes the backend from the server's log.

**Elsewhere.** Two tests stop a postmaster, and a backend whose query has ended. The PostgreSQL model stops WAL senders without this check; no hang has been seen there.
