# The status and a report file looked better than the fleet

- **Found by** a model reviewer, in a browser.

| Symptom | Cause | Fix | Test that failed without it |
| --- | --- | --- | --- |
| An idle fleet without an origin did not say what fails. | Only origin replicas had that cause. | A single origin has it too, and the fleet is `FAILING`. | `TestHeadlineOfAnIdleFleetSaysWhatAStoppedOriginRefuses` |
| "All 23 processes are ready" stood beside a lost node, or while every request was refused. | The count omitted lost processes, and ignored the health. | It includes them. A failing fleet says that no process reports a fault of its own. | `TestHeadlineDoesNotCallAllProcessesReadyBesideALostNode`, `TestHeadlineSaysWhatClientsGetAndWhy` |
| An empty fleet's `Warm 0%` became `Loaded 100%` when the origin stopped. | The page fell back to Loaded without a key count. | Warm is shown as unknown. | `TestWarmCountsTheWholeKeySpace` |
| The shard table had no labels at 390 px. | The narrow layout hid every table's head. | Tables of figures keep it. | `TestShardTableKeepsItsLabelsOnANarrowScreen`, in Chromium |
| An interrupted `verify --report` left the earlier file. | The file was written only at the end. | Every flag that names a report empties its file at the start. | `TestRunWithoutAResultLeavesNoEarlierReport` |

The fixture of `TestHeadlineNamesARegionThatLacksAShard` had no active origin, and now has one for each shard. Its assertion is unchanged.
