# The planner read rows to cost a partial index

- **Found by** a model tester of the PostgreSQL connector, on real processes.
- **Symptom.** Beside an index with `WHERE id > 100000`, 300 misses read 900 rows.
- **Cause.** A lookup's keys were constants, from which the planner proved the predicate. To estimate that at an end of the histogram, it reads the table's first or last row.
- **Fix.** The conditions that find the rows have no constant. A partitioned table gets a further clause, by which the planner [can prune but proves nothing](../../decisions/postgres-lock-budget.md#pruning-without-proofs).
- **Test.** `TestLookupReadsNoRowToPlanAPartialIndex`.
- **Open.** The predicate of a family's own partial key index must be proven, so the planner still estimates it. With `site = 1` beside another index's `site > 0`, 100 misses read 300 rows.
  `TestLookupByAPartialIndexReadsNoRowToPlanAnother` is an expected failure. By reading the planner's rules, whatever proves the one predicate proves the other, and no setting stops the costing of a proven index.
  Untried: charging each such query two more permits for each of those predicates, or a generic plan, which would read them once.
