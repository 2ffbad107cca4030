# A client stayed on an unready gateway

- **Found by** an independent model tester of the gateway.
- **Symptom.** It refused everything beside ready gateways.
- **Cause.** Remote gateways were retired after a minute even if the nodes were not used, and a seed's directory was ignored without a map.
- **Fix.** Remote gateways stay while a local one answers, and a seed's directory is always taken.
- **Tests.** `TestUnreadyLocalGatewaysDoNotKeepTheClient`, `TestClientWithoutConnectionsUsesAGatewayInAddrs`.
- **Cost.** None measured.
- **Found later,** by an independent model tester of the clients: a new client stayed for good on a first address that had started without the log. It now prefers an address that is ready or has a map,
  and asks the addresses again while it has neither. A client whose gateways are all unready for a minute asks one node every 10 s, and uses the nodes if that one is ready. Dialling every node without asking was rejected,
  because in an outage of the log all clients would. `TestUnreadyAddressWithoutAMapDoesNotKeepTheClient` and `TestClientLeavesUnreadyGatewaysOnlyForReadyNodes` failed before.
