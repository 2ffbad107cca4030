# Repeated writes of one key caused evictions at a restart

- **Found by** an independent model tester of the cache node.
- **Symptom.** A restart evicted 9% of the entries at 12% memory use.
- **Cause.** The store took the copies of one key in a change frame for distinct keys, and spent its directories' budget on them.
- **Fix.** Change frames no longer presplit the store.
- **Test.** `TestRepeatedChangesOfOneKeyDoNotGrowRestoredStore`.
- **Cost.** None measured.
