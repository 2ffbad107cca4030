# A client stayed on an unready gateway

- **Found by** an independent model tester of the gateway.
- **Symptom.** It refused everything beside ready gateways.
- **Cause.** Remote gateways were retired after a minute even if the nodes were not used, and a seed's directory was ignored without a map.
- **Fix.** Remote gateways stay while a local one answers, and a seed's directory is always taken.
- **Tests.** `TestUnreadyLocalGatewaysDoNotKeepTheClient`, `TestClientWithoutConnectionsUsesAGatewayInAddrs`.
- **Cost.** None measured.
