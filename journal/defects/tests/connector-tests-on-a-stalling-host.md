# The PostgreSQL connector's tests failed on a host that stalls

- **Found by:** CI on a contended host, where five of 752 tests failed in the stages `postgres` and `postgres-race`.
- **Cause:** the tests, not the product. They required an answer from calls that the origin rightly refuses after 1 to 2 s. In one of those runs, a commit to the origin's in-memory disk took 639 ms.
- **Method:** the test executable, its servers or both were stopped with `SIGSTOP` for 1.8 to 3 s at random moments, at idle priority on three shared cores.

| Test | What expired | Failures in 5 stalled runs, before and after |
| --- | --- | --- |
| `TestManyMissesOfALockedPartitionRefuseNoMissOfAnother` | A read's `statement_timeout` of 1.5 s, or its wait for permits | 5, 0 |
| `TestRowWithAToastColumnIsReadableWhileItChanges` | A read's wait for its marker. Its updates were also unpaced, so a slow origin's lag had no bound. | 5, 0 |
| `TestSlotThatAnotherClientUsedAtTheOriginsStopIsAwaited` | One marker of `expectProgressFor` | 3, 0 |
| `TestReloadChangesOnlyTheFamiliesThatDiffer` | The marker of `Reload` | 1, 0 |
| `TestDeleteThatADeferredTriggerUndoesIsNotAcknowledged` | A write's marker | 1, 0 |

**Wrong guess:** the last one printed "Status:4 ..., expected an unknown one", which reads like a write that was reported as failed. Status 4 is `WriteUnknown`. Only the reason differed.

## Fix

`cdc.Limits.MinRequestTimeout`, which is 0 in production, raises a request's timeouts for a session, a query, earlier writes and a marker. The fixture sets 30 s, also for the node's writes and the server's `statement_timeout`.
A check that needs a timeout calls `useDefaultTimeouts`, as `expectNoProgress` and `expectRefusal` do. A request replaces an expired marker by a new one, so each marker still has only 2 s,
and an origin that is always late still fails. Any other error returns at once.

| Option | Result |
| --- | --- |
| Repeating each call in the fixture | Not built. An unknown write cannot be repeated, and a repeated read changes the counts of queries that tests check. |
| A longer deadline for one marker | Not built. The marker's dial has its own 2 s, and a marker that always takes 3 s would pass. |
| Excusing a failure after a measured stall | Not built. A timer in the test cannot see a stalled WAL sender. |
| Raising the timeouts of a stopping origin too | Its end waited 30 s for a request without a session. The fixture lowers them first. |

## What stalls of the whole package then found

| Test | Cause | Change |
| --- | --- | --- |
| `TestConditionsSeeSQLAndTheEarlierWritesOfTheirGroup`, `TestSetRunsOnlyTheActionsOfItsOperation` | A group refuses probes after 2 s. | That timeout is raised too. |
| `TestRejectedWriteFailsAlone` | The origin refuses writes behind a backlog of 1 s. | It sends them again after a refusal. |
| `TestPromotionOfAnUnlistedStandbyStopsEveryResult` | The timeout preceded the marker's commit, so the error named no standby. | It repeats the call after that error, up to four times. |
| The moves of a second address | After a login of over 1 s, the address counts as down until its next reply. | They first wait until it is checked. `TestMoveOfASecondAddressFailsTheNextDial` also checks again that progress stops. |
| `TestMillionRowTransaction`, `TestPartlyAppliedTransaction` | They took 136 to 198 s, with timeouts of 120 s for a whole transaction. | The timeout applies to each row or record. |

## Strictness

All 180 mutants of this package's tests are still caught. `expectProgressFor` and `startProofs` also fail if a marker waits 2 s for a standby that is down, which a trial with a stop of 2.5 s showed.

**Weaker:** a single marker that is late for another reason no longer fails a test, because that is what a stall looks like. Behind a link of 250 ms, markers must be timely for some 2 s instead of the first 2 s.

**Not raised:** the timeouts that end a session or a transaction, of which the shortest are 3 s. The tests thus outlast a stall of under 3 s, and not every longer one.
`TestConditionsSeeSQLAndTheEarlierWritesOfTheirGroup` had an unknown write in 1 of 10 stalled runs. Its transaction waits for a marker under the server's idle timeout of 3 s.
Under the race detector with stalls, 3 tests failed, all when the executable got no CPU for 113 s.

## Review

A model that did not write 20181b5c, 6db5ef4d, c35f986c and cdaa51ac read them, and accepts them. It did not repeat the stalled runs or the mutants.

- **Production is unchanged.** With 0, `raiseTimeout` returns its argument. `awaitProgress` repeats a marker only if that has taken 2 s while the whole call has taken less, which cannot happen.
- **The tests are as strict about values, versions and refusals.** Each expected refusal that changed has the timeouts of production. The tests that one family delays no other hold their lock or backlog throughout, so a wait for it still fails.
  The paced TOAST test failed in 5 of 5 runs with its defect put back.
- **They are weaker about time, also in these ways:**
  - A read at the origin, a write or a reload that takes up to 30 s passes, so a regression that adds a bounded delay does too.
  - With the raised timeout, any error of a marker that has taken 2 s is retried, and not only `ErrBehind`.
  - No test of the package runs with the `statement_timeout` of 1.5 s for reads or 2 s for writes, so none would notice its removal.
  - `TestRejectedWriteFailsAlone` would pass if a rejected write only sometimes had another refused, and `TestAttachedStandbyThatFlushesNothingStopsProgress` if the healthy standby counted as missing for a while.
  - `TestMillionRowTransaction` and `TestPartlyAppliedTransaction` no longer bound a transaction's total time.
