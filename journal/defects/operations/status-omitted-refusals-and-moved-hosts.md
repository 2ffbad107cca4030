# The status omitted refusals, and its page kept a replaced host

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The headline said "100% fresh" while a region without a node of one shard refused half of its reads. After `replace-log`, the page and Prometheus's targets kept the old address.
- **Cause.** The RESP server builds that refusal itself, and only the node counted. The page read the config file once.
- **Fix.** The RESP server reports such refusals to its node or gateway, also the commands that it sheds, which were missing for the same reason.
  The headline names a region that lacks a shard. The page reads the file at each poll.
- **Tests.** `TestRefusalsForAShardWithoutNodesAreCounted`, `TestHeadlineNamesARegionThatLacksAShard`, `TestUpServesItsStatusPage`.
- **Cost.** A shed command is not parsed, so it counts as one key.
