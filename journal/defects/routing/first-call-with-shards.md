# A new client refused other shards' keys

- **Found by** an independent model tester of the gateway.
- **Symptom.** Its first call failed for all shards but one.
- **Cause.** Start-up ended with the first map.
- **Fix.** Start-up and operations wait up to 1 s for a first map.
- **Tests.** `TestNewWaitsForTheMapsOfOtherShards`.
- **Cost.** New can take 1 s longer while a shard is down.
