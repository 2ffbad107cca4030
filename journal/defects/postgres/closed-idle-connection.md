# After an idle connection was closed, a password change refused every read

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** Idle backends were terminated, without any effect. A password change 10 s later refused all reads.
- **Cause.** The connection that replaces logins is idle while they work, so nothing noticed its loss. The same held for the other idle connections.
- **Failed attempt.** The session counted its backends, and ended if one was missing. An independent model tester of the PostgreSQL origin showed that a proxy's idle timeout then ended the stream at each period, and that beside an open batch job every read was refused.
- **Fix.** Each connection runs a query every 3 s, which prevents an idle timeout. If one is closed anyway and a login succeeds, the origin starts a new session.
- **Tests.** `TestClosedIdleConnectionIsReplacedBeforeLoginsAreRejected` and `TestNoConnectionOfASessionStaysIdle`.
- **Cost.** About two queries a second. The reconnect now follows the loss, instead of the connection's next use.
