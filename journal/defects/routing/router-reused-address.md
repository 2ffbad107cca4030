# The router took any process at a node's address for it

- **Found by** an independent model tester of the gateway.
- **Symptom.** The dead node's keys failed.
- **Cause.** The hello's name was not compared with the map's.
- **Fix.** It is compared, and a process that refuses the shard's keys as foreign is not ready.
- **Tests.** `TestProcessAtADeadNodesAddressIsNotItsOwner`.
- **Cost.** None measured.
