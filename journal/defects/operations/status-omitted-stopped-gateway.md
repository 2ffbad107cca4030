# A rolling restart could stop every gateway

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With a config file that no gateway accepted, `status --wait` succeeded after each restart, until none ran.
- **Cause.** A replica dropped a gateway from its list at the stopping heartbeat, so a restart looked like a removal.
- **Fix.** A stopped gateway stays listed, like one that has died, until a new one joins its region, `remove-node` names it, or the failure grace ends.
  The documented wait is as long as the default grace, so `status --wait` also fails if a gateway that it has waited for leaves the list without a replacement.
- **Tests.** `TestStoppedGatewayIsListedUntilItIsReplacedOrRemoved`, `TestWaitFailsIfAGatewayExpiresInsteadOfReturning`, `TestRemovedGatewayIsNotAwaited`.
- **Cost.** A gateway that is stopped for good, also after its replacement has started, shows as down for the grace unless it is removed.
