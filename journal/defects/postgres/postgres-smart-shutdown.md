# A listed standby's smart shutdown did not end

**Found by** a model tester, as a lead, and reproduced by a model developer.

**Symptom.** `pg_ctl stop -m smart` on a listed standby failed after its timeout. Under the previous release it took 0.1 s.

**Cause.** The [check of every host](postgres-former-primary.md) keeps a connection to each, and a smart shutdown waits for all connections.

**A fix that was undone.** The origin closed that connection once the server refused a login because it was stopping. An independent model tester of the fix then promoted the standby
while its shutdown waited for an application's session, which could write. 20 of 20 `STRICT` reads were old, and 20 of 20 acknowledged writes were lost. `TestPromotionDuringASmartShutdownStopsProgress` has that case.

**Open.** `TestOriginDelaysNoSmartShutdownOfAListedStandby` is the expected failure. Closing the connection once only probes remain on the server was not built, for lack of time to test it.
An origin that has no connection from before the shutdown cannot see such a promotion.
An independent model tester showed that with a restart of the origin: 4 of 4 `STRICT` reads were old, and 4 of 4 writes went to the former primary. `TestNewSessionSeesAPromotionDuringASmartShutdown` is the expected failure.

**A fix for that which was dropped.** Counting SQLSTATE 57P03 as a rejected login passed the tester's script. But a standby that is starting, recovering or in a fast shutdown sends the same code, and differs at most in a translated text and a source line.
Beside one that was recovering, the fleet refused even cached keys, so each ordinary restart of a standby would be an outage.
An independent model tester confirmed the equal errors. Refusing only at the English text for a shutdown would limit that outage to the shutdown, and was not built.
