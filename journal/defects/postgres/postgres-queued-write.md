# A write started in PostgreSQL long after its timeout

- **Found by** an independent model tester of the earlier fixes.
- **Symptom.** Behind a write that waited 20 s for a standby, a second one overwrote a later SQL update.
- **Cause.** The origin checked a write's age before it pipelined the group. The second transaction then waited unread in the server's socket, without a lock or a deadline.
- **Fix.** The writer reads the server's clock for each group, and each transaction's first statement rolls back if its deadline has passed in that clock.
- **Rejected.** A deadline relative to the group's first statement would miss a delay before that statement.
- **Test.** TestWriteThatWaitsInTheServerPastItsDeadlineIsNotApplied.
- **Cost.** A round trip for each group. A write from a node of the previous release carries no deadline.
