# A list on a table with a temporal key exceeded the budget

- **Found by** an independent model tester of the connector.
- **Symptom.** With `UNIQUE (product_id, period WITHOUT OVERLAPS)` on PostgreSQL 18, four misses of a list read 20,000 rows, where `max_rows` allows 84. `warm` waited for ever. The set-up reported ready.
- **Cause.** The catalog query took every unique index for a B-tree, which held until version 18. That one is a GiST, so the plan sorted the whole list below its `LIMIT`.
- **Fix.** The catalog marks such an index as unordered, and no list uses it. The set-up builds a B-tree, and the origin refuses the list until one exists.
- **Elsewhere.** A key's own unique index cannot be temporal, because a range is no key type. A partition's index must have the operator families of its parent's. The index stays in the catalog, because it can be the replica identity.
- **Test.** `TestListDoesNotUseTheIndexOfATemporalKey` failed without it on PostgreSQL 18.
- **Cost.** None at run time.
