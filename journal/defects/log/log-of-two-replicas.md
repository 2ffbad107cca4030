# A log of two replicas needed `create-log` after one lost disk

- **Found by:** an independent model reviewer of the project's history, as [a lead](log-and-security-leads.md).
- **Symptom:** the empty replica never rejoined, and the only way out emptied every cache node.
- **Cause:** it needs a leader's confirmation and the removal of its old member. Both need a quorum, which includes the lost member.
- **Fix:** every quorum also includes the survivor, so that holds each committed entry. On `replace-log`'s announcement it drops the lost member from its Raft node, in memory only, and elects itself.
  The usual removal, addition and promotion follow. No format or message changes. A peer counts as lost if it is empty, or has another member ID and is behind or no voter; the last case was [narrowed later](power-loss-after-a-promotion.md).
- **Needed with it:** Raft answers a sole voter's ReadIndex before the term's first commit. The guard for a log of one now covers two, and forwarded requests. Without it, the random faults fail.
- **Rejected without being built:**
  - Continuing without the command. A replaced host that still runs sees an empty peer with an old config file exactly as a survivor does, and would serve an old log.
  - Reusing the lost member's ID. The disks would no longer identify a replaced host.
- **Cost:** until the promotion, commits are on one disk. The first head of a term can take 100 ms longer in a log of two. Such a log can now move a replica, and the replaced host's disk then counts as a rolled-back one:
  with the other replica restored from before the move, under the old file, nothing shows that the move happened.
- **Unchanged:** while either replica is down, the log stops. The other cannot tell that from a partition.
- **Tests:** `survivor_test.go`, `TestReplaceLogRestoresEitherOfTwoLogReplicas` on real processes, and `TestRandomFaultsWithTwoReplicas`, which announces throughout.
  It passed 3,000 seeds, with 9,475 old or empty disks and 6,222 exclusions.
