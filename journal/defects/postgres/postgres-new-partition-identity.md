# An empty new partition discarded and blocked its family

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** For a family keyed by a unique index, `CREATE TABLE ... PARTITION OF` was a gap, and the family was refused until the next set-up.
- **Cause.** A partition does not inherit `REPLICA IDENTITY USING INDEX`, and the origin required the identity of every partition.
- **Fix.** A readable family continues, and the origin logs the repair. The stream describes a partition before its first change, so one without the identity is a gap then. A set-up in between costs nothing.
- **Rejected.** Inserts need no identity, but later changes name only the root, so an update that changes a key of that partition would pass unseen.
- **Test.** TestNewPartitionWithoutTheKeysIdentityIsNoGap.
- **Cost.** A write before the set-up still discards and blocks the family.
