# Clients stayed on a gateway that could not serve one shard

- **Found by** an independent model tester of limits.
- **Symptom.** With one gateway cut from one shard's nodes or log, Go clients and sidecars got 83% of their reads for as long as the cut lasted, although the other gateway answered all.
- **Cause.** Such a gateway stays ready and only halves its weight, as if a dead shard were dead for all gateways. The router took every refusal of a ready gateway as final, and chose gateways without regard to the key.
- **Fix.** A refusal for no route or no head makes that shard's reads avoid the gateway for a second, while another is not avoided. The read is repeated there, unless it is 100 ms old: a shard without a ready node would then delay its page twice.
- **Test.** `TestReadsOfAShardAvoidAGatewayThatCannotServeIt`.
- **Cost.** A page is then two messages. When a shard is dead for all, about one read a second per dispatcher is refused twice.
- **Not fixed.** Stock clients follow only the weight, and `status` does not name the gateway.
