# Some ioredis pipelines failed with several gateways

- **Found by** an independent model tester who adopted Lodestar: 4 of 80 pipelines of 1,000 keys failed with `All keys in the pipeline should belong to the same slots allocation group`.
- **Cause.** Cluster clients fail over only to nodes that their slot map names, so a gateway's map gave one slot to each other gateway. ioredis refuses a pipeline whose slots have different nodes.
- **Fix.** One range holds all slots, and the other gateways are its replicas, in `CLUSTER SLOTS`, `SHARDS` and `NODES`. The load generator's parser skips replicas.
- **Test.** `TestClientsFollowEndpointWeights` expects that map. With three real gateways, an ioredis pipeline of keys in slots 0, 1 and 2 failed before and passes now.
  With one seed, and two gateways killed, go-redis, rueidis, ioredis, and redis-py and node-redis with their defaults, found the third. The recipes of the last two use only their seeds, and did not.
- **Cost.** A client that is told to read from replicas now spreads over the gateways. An earlier release's `lodestar verify` cannot read this map with its cluster clients.
