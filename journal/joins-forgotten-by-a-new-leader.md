# A region stayed unbalanced after a change of leader

- **Found by** a model developer, who recorded it as [a limit](returning-region.md). It was reproduced in the controller's test fleet.
- **Symptom.** Two nodes were added to two, the log's leader changed, and the first two died. Their partitions never moved.
- **Cause.** Only the leader's memory said which nodes were recent additions, so its successor saw a mass failure.
- **Fix.** The map names them until they have replaced a node or the hour has passed. Released decoders reject a further field, so the names travel among the former holders.
- **Test.** `TestNodesAddedUnderAnEarlierLeaderOffsetMassFailure`.
- **Cost.** One more map when the hour ends. A new leader restarts the hour.
