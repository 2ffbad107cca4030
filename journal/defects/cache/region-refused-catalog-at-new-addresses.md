# A region that returned at new addresses refused the catalog

- **Found by** an independent model tester who reproduced the documented limits.
- **Symptom.** After all nodes of a region were killed and started at other addresses, they reported ready and refused the families with a `max_stale` for 11 minutes.
- **Cause.** A dead region looks like one that is cut off and serves marked-stale replies, so the successors waited for its whole lease.
- **Why one identity cannot do.** Take two runs that differ only in whether the unreachable former holder lives. If it does, it must serve version 2 marked stale. If it does not, the successor must serve
  version 3. No reachable process can tell the runs apart, so in the first both answer, and they cannot be one node. [An earlier design](../../decisions/node-names.md) rejected a second name and chose the outage.
- **Fix.** The successor waits only for the short lease, in every family, and meanwhile revokes the lease of a former holder that it can reach. While the map lists a former holder,
  it reports `NAME@HOST:RPC_PORT`, as a gateway always does. It takes the plain name once that lease has been waited out. A native connection that was greeted with the plain name
  is closed before it gets another result. The separate wait by family is deleted.
- **Tests.** `TestRegionAnswersEveryFamilyAtNewAddresses`, `TestTwoProcessesNeverAnswerUnderOneName`, `TestNoResultIsAttributedToANameThatTheNodeHasGivenUp`.
- **Cost.** `Result.Node` and `INFO` can show the qualified name. A client that reaches both processes, while they cannot reach each other, can get a marked-stale value from the old address
  after a newer one from the new address, as from any two nodes. Fresh answers overlap only in the 9 s after a log's replacement, with a holder that nobody remembers.
