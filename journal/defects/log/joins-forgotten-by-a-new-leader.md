# A region stayed unbalanced after a change of leader

- **Found by** a model developer, who recorded it as [a limit](../../decisions/returning-region.md). It was reproduced in the controller's test fleet.
- **Symptom.** Two nodes were added to two, the log's leader changed, and the first two died. Their partitions never moved.
- **Cause.** Only the leader's memory said which nodes were recent additions, so its successor saw a mass failure.
- **Fix.** The map names them until they have replaced a node or the hour has passed. Released decoders reject a further field, so the names travel among the former holders.
- **Second find.** An independent model tester changed the leader between a replacement's join and the detection of the death, and the replacement waited for the grace.
  The map now also names the nodes that have been silent since an addition.
- **Tests.** `TestNodesAddedUnderAnEarlierLeaderOffsetMassFailure`, `TestReplacementSurvivesAChangeOfLeader`.
- **Cost.** One more map after a join, and one when the hour ends. A new leader restarts the hour.
