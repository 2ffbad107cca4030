# A nested predicate of a partial index refuses every miss

The bug is open, and `TestNestedPredicateOfAPartialIndexServesMisses` is its expected failure. No fix has been tried yet.

- **Found by** an independent model tester, in 11 of 135 random predicates.
- **Symptom.** With `status IN ('a', 'b') OR is_pinned`, or with a condition that all operands of an `OR` share, the set-up reports ready, and each miss is refused.
- **Cause, from reading.** The planner drops the guard of `buildPredicateClause` only if it can prove it from the index's predicate, operand by operand.
  The guard has the list's elements as operands of the `OR`, where the predicate has the list as one. And the planner factors a shared condition out of the predicate, but not out of the guard.
- **A likely fix.** Give the guard the planner's form: keep a list as one operand, and factor out shared conditions. The set-up could also check the plan of a miss.
