# A batch into an empty table crashed the origin

**Found by** an independent model tester, by asking which plans skip a part of the batch's statement.

**Symptom.** On an empty table with current statistics, every write of a batch was applied but answered `UNKNOWN`. If the batch wrote one key twice, the origin panicked with an index out of range.

**Cause.** The message that names a statement's writes was a subquery on one side of its join. For a table that it knows to be empty, the planner scans the table first, and never evaluates that side.
The inserts then preceded any message, so the transaction's changes and its list of writes were no longer parallel.

**Fix.** The message is a statement of its own, in the same round trip.

**Test.** `TestBatchFillsAnAnalyzedEmptyTable` panicked without the fix.

**Cost.** One more prepared statement for each of a batch's changes, which was not measured. The plan for the empty table stays until the connection is replaced, within 5 s, and compares every row with every write meanwhile.
