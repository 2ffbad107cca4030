# A rejected login hid a standby's promotion

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After a password change, a listed standby was restarted and promoted. `STRICT` returned the former primary's value, and a write was acknowledged there.
- **Cause.** The restart closed the origin's connection to the standby, and every failed login counted as a standby that is down.
- **Fix.** A host that rejects the login, or whose certificate is untrusted, stops all proofs unless an open connection shows its role. One IP version of a host suffices, as for `create-log`.
- **Tests.** `TestRejectedLoginHidesNoPromotion` and `TestRejectionAtOneIPVersionOfAnIdentifiedHostIsIgnored`.
- **Cost.** A listed standby that never admits the origin now stops the fleet, and the status names it.

An independent model tester of the core then found two more lost writes of this kind. Both were shortcuts around a new connection after the request.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A silently dropped connection to the standby hid its promotion for up to 10 s. | Logins waited for a mutex that the stalled query held. | The query takes the connection out of the monitor, which has no mutex. | `TestStalledConnectionToAStandbyDelaysNoLogin` |
| Writes were lost for up to 500 ms after a second proxy of the primary had moved. | An address that led to the primary was only polled. | Every address is checked alike. After a rejected login, a cancel request must also show that the address still leads to the open connection's server. | `TestMoveOfASecondAddressStopsProgress` |

Each further address of the primary now costs it an open connection and up to 100 logins a second. The open connection stays, because a distant standby's login takes longer than a request waits.

**A fault of the first fix,** found by an independent model tester of the PostgreSQL origin: it listed the errors that are rejections, and missed a TLS alert and `ssl = off`. A host now counts as down only if it sent no byte,
or said that it is starting or stopping: `TestHostThatRepliesWithoutALoginIsUnidentified`. A pooler that answers for a stopped standby therefore stops the fleet.
A first form also excused a timeout after a reply, which another independent model tester reached with `auth_delay`. A second form counted such a host only after two login timeouts, and lost a write meanwhile.
Requests now wait from the first byte of a host that no open connection identifies (`TestHostWhoseLoginHangsStopsProgressAtOnce`). A third independent model tester measured the cost.
A standby that went silent during that login, which looks the same, stopped all requests for up to 16 s. One that was 250 ms away and still starting failed 15 of 40 and 8 of 55 writes, and none at 150 ms.
Not waiting after a "starting up" error would remove the second cost, but that error also precedes the hanging login.
