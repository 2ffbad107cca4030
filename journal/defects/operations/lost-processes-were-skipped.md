# A CA rotation skipped a lost node, and a dead gateway was forgotten

- **Found by** independent model testers of the runbook and of the status page.
- **Symptom.** Each step of a rotation succeeded, and the lost node then failed its handshakes. `replace-log` did not name it either. A killed gateway left the status after `failure_grace`, and the page turned green.
- **Cause.** The commands read `Fleet.Processes`, which omits lost nodes. The log's replicas had no lost gateways at all.
- **Fix.** A gateway that falls silent without announcing a stop becomes lost. `Fleet.ListAllProcesses` includes both kinds, and the rotation, `replace-log`, the headline, the table and Prometheus's targets use it.
- **Rejected.** Treating a gateway that was stopped with SIGTERM as lost: each scale-down outside Kubernetes would leave an alert.
- **Limit.** The list of gateways is in the replicas' memory, so a restart of half of them forgets a lost one.
- **Broken once.** The first version joined the replicas' lists. A tester paused one replica during a gateway's SIGTERM, and that gateway stayed lost. Most replicas must now agree: `TestGatewayIsLostOnlyIfMostReplicasMissedItsStop`.
- **Tests.** `TestRotationAndReplacementNameALostProcess` extends an expected failure. `TestGatewayThatDiesIsLostUntilItReturnsOrIsRemoved` and `TestHeadlineNamesALostGateway` cover the new list.
- **Cost.** A killed gateway that is replaced under another name needs `remove-node`.
