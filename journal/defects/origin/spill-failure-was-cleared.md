# A transient disk error dropped changes of a large transaction

**Found by** an independent model tester, who compared the extracted core with the release's code. No release had it.

**Symptom.** The creation of one temporary store failed while five other streamed transactions were open. After the commit, strict reads
of 39 of 2,400 sampled keys returned the replaced value as fresh. The origin logged nothing.

**Cause.** The release returned a failed spill from the decoder at once. `Transaction.AddChange` returns nothing, so it keeps the error for `Suspend` or `Commit`, and drops
the later changes. If the open transactions exceeded `MaxQueuedBytes`, `Suspend` spilled again first, and a success replaced the error.

**Fix.** The first error stays, so the stream ends and the next one repeats the transaction.

**Elsewhere.** A failed write to a temporary store stays in its `task.Group`, and an export keeps its first error.

**Tests.** `TestTransientSpillFailureFailsTheTransaction` failed without the fix. The seeded simulation and random faults on real processes had not shown it.
