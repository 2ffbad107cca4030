# A predicate on a NOT NULL column lost its index

- **Found by** an independent model tester, on PostgreSQL 18.
- **Symptom.** With a key index `WHERE published_at IS NOT NULL`, and after `SET NOT NULL` on that column, each miss read the whole table, and `warm` never ended.
- **Cause.** From version 17 the planner drops a restriction that a NOT NULL column makes true, also a disjunction with such an operand. It then cannot prove the index's predicate. The guard against other plans was part of that disjunction.
- **Fix.** A read repeats the operand, as `p AND p`, since the planner does not look into a conjunction there. A write, which has no such clause, tests the column with a strict function, from which the planner proves `IS NOT NULL`.
- **Test.** `TestPredicateOnANotNullColumnKeepsItsIndex`.
- **Cost.** None measured.
