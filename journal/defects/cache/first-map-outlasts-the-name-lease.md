# A new log's first map could outlast the name lease

- **Found by** the simulation, in 1 of 3,000 seeds. Its overload check was then made to wait for the map.
- **Symptom.** After `create-log` with a node missing, the other nodes recovered, and then stopped answering until the first assignment.
- **Cause.** Only a map of the current log renews a name. The first map waited 10 s for the missing node, and the lease is 9 s.
- **Fix.** A log from `create-log` publishes the names at once, and the assignment when it is due. Nodes and gateways route by the earlier map until then. The simulation's wait is removed.
- **Tests.** `TestReplacementLogRenewsNamesBeforeItsFirstAssignment`, `TestNewLogReplacesAMapOnlyWithAnAssignment`.
- **Cost.** A gateway of an earlier release takes the map without owners, as it does when only another region is assigned.
