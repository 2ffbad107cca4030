# The origin returned to the cluster from before a major upgrade

- **Found by** an independent model tester of the origin's fixes.
- **Symptom.** After `pg_upgrade`, and then `create-log` on a lost disk or an upgrade of Lodestar, the old cluster started in place of the new one. `STRICT` returned its value, it took a write, and the new cluster was then refused as superseded.
- **Cause.** An incomplete record lacks the systems that the origin has left, and recognized a former primary only by its slot. A major upgrade drops that slot.
- **Fix.** With an incomplete record, a system with a lower ID needs the confirmation even without a slot. An ID starts with the time of `initdb`.
- **Test.** Now the cases with another system in `TestServerWithoutASlotNeedsAConfirmation`.
- **Rejected.** A confirmation for every other system would stop the documented major upgrade.
- **Cost.** With an incomplete record, a deliberate move to a cluster that was initialized earlier needs one confirmation.
- **Replaced** by the rule in [postgres-accepted-history.md](postgres-accepted-history.md), together with its test. This fix missed a newer system, the same timeline, and the first upgraded start.
