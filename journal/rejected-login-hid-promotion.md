# A rejected login hid a standby's promotion

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After a password change, a listed standby was restarted and promoted. `STRICT` returned the former primary's value, and a write was acknowledged there.
- **Cause.** The restart closed the origin's connection to the standby, and every failed login counted as a standby that is down.
- **Fix.** A host that rejects the login, or whose certificate is untrusted, stops all proofs unless an open connection shows its role. One IP version of a host suffices, as for `create-log`.
- **Tests.** `TestRejectedLoginHidesNoPromotion` and `TestRejectionAtOneIPVersionOfAnIdentifiedHostIsIgnored`.
- **Cost.** A listed standby that never admits the origin now stops the fleet, and the status names it.
- **Limit.** While logins are rejected, an open connection stands for its address, even if a proxy has moved that address to a third server.
