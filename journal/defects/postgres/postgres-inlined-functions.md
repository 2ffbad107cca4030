# A SQL function in a constraint or an index failed every miss

- **Found by** a model tester, on real processes.
- **Symptom.** Each miss was refused as a changed definition, while the set-up and the status reported no problem.
- **Cause.** The planner inlines such functions, and parses their bodies with the origin's `search_path`, which has only `pg_catalog`.
- **Fix.** The origin's queries turn off `constraint_exclusion`, so no `CHECK` constraint is planned. No setting does that for indexes and statistics objects.
  The set-up plans each table that has one with a user's function, and refuses it with the function's name and the repair. The status names the error too.
- **Rejected, not built.** The role's own `search_path` would let an overload in one of its schemas replace a function of the origin's queries. PostgreSQL 17 restricts the path for index builds in the same way.
- **Tests.** `TestFunctionInACheckConstraintFailsNoMiss`, `TestFunctionThatFailsThePlannerIsReported`.
