# Config files ended the origin

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** A reload without `[origin.postgres]`, and a gap of a family with a 520-byte name. A malformed table name failed the catalog query of all families.
- **Cause.** A nil pointer. A discard repeats the name for each slot, which exceeded the frame limit, and encoding any such frame panicked.
- **Fix.** The reload and a malformed name are refused with their cause. A discard is published in parts, also one that an earlier release left in the outbox. An oversized frame no longer panics: its receiver closes the connection. The other panics were read, and assert internal state, or sizes and shard indexes that the settings' checks bound.
- **Rejected.** A limit of 448 bytes on the name left a stored discard unpublishable.
- **Test.** TestGapOfAFamilyWithTheLongestNameKeepsTheOthers, TestNamesOfAMappingAreChecked, and the reload in the PostgreSQL test of `cmd/lodestar`.
- **Cost.** None.
