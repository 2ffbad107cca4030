# Some ioredis pipelines failed with several gateways

- **Found by** an independent model tester who adopted Lodestar: 4 of 80 pipelines of 1,000 keys failed with `All keys in the pipeline should belong to the same slots allocation group`.
- **Cause.** Cluster clients fail over only to nodes that their slot map names, so a gateway's map gave one slot to each other gateway. ioredis refuses a pipeline whose slots have different nodes.
- **Fix.** A connection that names its library as ioredis gets one range with all slots, and the other gateways as its replicas.
- **Failed.** 76594e20 gave that map to every client. Five libraries failed over with it, but an independent model tester found that phpredis tries only other primaries: 6 of 12 clients stayed on a stopped gateway.
  One needs several primaries and the other forbids them, so no single map without overlapping ranges suits both.
- **Test.** `TestOnlyIoredisGetsOtherGatewaysAsReplicas`. With three real gateways, an ioredis pipeline of keys in slots 0, 1 and 2 failed before and passes now, and a client with one seed finds the third after two are killed.
- **Cost.** An ioredis that sends no `CLIENT SETINFO`, as with `disableClientInfo`, keeps the former map and its fault.
