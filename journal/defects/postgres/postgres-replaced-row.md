# A SET denied a row that was being replaced

**Found by** an independent model tester of the earlier fixes.

**Symptom.** With `writes = "update"`, beside SQL transactions that deleted a row and inserted it again, 60 of 100 `SET`s were `ERR` for a missing row.

**Cause.** `FOR NO KEY UPDATE` skips the deleted row after its wait, and its snapshot does not show the new one.

**Fix.** If the snapshot has the row and the lock returns none, the write is refused. None of 100 was then `ERR`.

**Test.** `TestSetOfARowThatIsBeingReplacedIsRefused` failed before.

**Cost.** With `writes = "all"`, a `SET` that waits for a delete of its row is refused too, and an insert costs one more lookup.
