# An origin's disk copy from a recovery kept a replaced price

- **Found by** an independent model tester of the core.
- **Symptom.** A PostgreSQL origin started on a copy of its disk from a time at which a family was refused, without `create-log`. No record had been committed since. `STRICT` returned a price that SQL had replaced 20 s earlier, and the status was OK.
- **Cause.** The start of a generation commits no record, so the copy was not behind the log. It said that no cache had an entry of the family, so the origin dropped the family's changes and discarded nothing.
- **Fix.** A start trusts only a saved generation. Any other family is discarded again, with the scope of its saved recovery.
- **Not chosen.** A record at each generation's start would need one commit with the state, and would make the copy refuse instead of catching up.
- **Test.** `TestDiskCopyFromARecoveryKeepsNoReplacedValue`, whose two cases returned the old price without the fix.
- **Elsewhere.** A lowered budget commits a record. By reading, two copies remain that only `create-log` makes safe: one from before the first start, in a fleet that has never had a record, and one from before a failover that no record has followed.
- **Cost.** One more discard of an empty family at each start during its recovery.
