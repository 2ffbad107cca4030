# After an idle connection was closed, a password change refused every read

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** Idle backends were terminated, without any effect. A password change 10 s later refused all reads.
- **Cause.** The connection that replaces logins is idle while they work, so nothing noticed its loss. The same held for the other idle connections.
- **Fix.** That connection counts the session's backends each second. If one is missing and a login succeeds, the origin starts a new session.
- **Test.** `TestClosedIdleConnectionIsReplacedBeforeLoginsAreRejected`.
- **Cost.** One query a second. The reconnect now follows the loss, instead of the connection's next use.
