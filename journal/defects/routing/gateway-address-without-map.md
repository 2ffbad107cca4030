# A gateway address never led to the nodes

- **Found by** an independent model tester of the gateway.
- **Symptom.** The client refused everything a minute after its gateways died.
- **Cause.** Gateways supplied no map.
- **Fix.** They answer shard map queries. A client that reaches nothing else still uses the seed's address, which may be a load balancer's.
- **Tests.** `TestGatewayAddressLeadsToTheCurrentNodes`, `TestClientThatReachesOnlyALoadBalancerUsesIt`.
- **Cost.** One map per client every 5 minutes.

**Found later,** by an independent model tester of the clients: such a client held only the first shard's map, so with that shard and the gateways down it reached no other. It now asks for every shard's.
`TestClientOfGatewaysReachesALiveShardWithoutTheFirst` failed before.
