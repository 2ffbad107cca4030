# A function in a batch published uncommitted values, or missed an earlier write

**Found by** an independent model tester, by reading what the applier assumes of a batch's transaction.

**Symptom.** A `STRICT` read returned a price that had been rolled back, and would have until the row's next change. A value that its own statement overwrote also became a record.
Separately, an insert's default read a price without the `SET` that preceded the insert in its batch.

**Cause.** A table with a trigger takes no batch, so the applier assumed that a batch has no subtransaction and changes only its writes' rows, and applied every change.
A default or a check constraint can call a function, however, which can change any mapped row, repeatedly or in a block with an exception handler.
The server sends the changes of such a block before its rollback once the transaction exceeds `logical_decoding_work_mem`, which the origin sets to 4 MB.

**Fix.** Each statement of a batch is applied like any other transaction: without its rolled back subtransactions, and with only the last state of each key. That costs one map entry per change, and was not timed.
That covers any function, but not the order. So a batch also inserts no row if the default of a column or its domain calls a function that is neither immutable nor in C. Updates stay batched.
Constraints are left alone, because PostgreSQL assumes that they read no other row. Any user-defined operator counts as such a function; the test's case for it failed before. A function in C that runs a query is not detected.

**Tests.** `TestBatchPublishesNoUncommittedStateOfAnotherRow` failed without the fix on PostgreSQL 15 and 18, with the price -1.00 and with 25 records instead of 10.
`TestDefaultOfAnInsertSeesTheEarlierWritesOfItsGroup` failed with the earlier price.
