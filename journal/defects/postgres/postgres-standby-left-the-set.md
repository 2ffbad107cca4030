# A promoted standby left the origin's set without a withdrawal

- **Found by** an independent model tester, who listed each place that lowers a member's count, and aimed at it on real processes.
- **Symptom.** In each case a `STRICT` read returned 1 while the successor had 777, and an acknowledged write was missing on the successor.
- **Cause.** The set inferred from a name or an address that two observations were of one standby. A wrong inference removed a member, or never counted it.

| Case | Wrong inference | Now |
| --- | --- | --- |
| An unpromotable standby has a slot and the default `application_name`. | A new slot replaces a detached member of its sender's `application_name`. An unpromotable slot was new in every listing. | Not an unpromotable slot, and for a default name only from the same client address. Deleting the rule made the documented switchover need a command, which `TestSwitchoverWithASynchronizedSlotIsNoGap` showed. |
| The primary restarts as a standby and is promoted again, as under Patroni. | After a new timeline, the one detached member is the new primary. | Not if that member is another host of `url`, or has attached since. A host is known as the successor by its postmaster's start time. |
| A host of `url` is a balanced address of two standbys. | A host that reports another name was renamed. | Only if its start time is the same. |
| Two hosts of `url` have the default name, and one cascades from the other. | Both stream through the name's one sender. | Each distinct server needs a sender. |
| A withdrawn standby returns and is promoted while the origin is down. | A known idle slot was not used. | A slot whose `restart_lsn` has advanced joins. |
| A new standby has the default name of a promoted one. | It is the same standby. | Each client address counts as one standby. Chosen names are exempt, because a container's address changes at each restart. |
| A host of `url` cascades from a standby outside `url`, and both have the default name. | The host streams through the name's one sender. | With a default name, its `sender_host` and `sender_port` must be an address of the primary. Chosen names are exempt, so that one remedies a refusal on a replication network. |
| The role lacks `pg_read_all_stats`, and a standby outside `url` is promoted. | A hidden sender matters only while it runs. | A hidden sender's name joins the set. |

- **Test.** `standby_identity_test.go`.
- **Cost.** A host of `url` that restarts under another name needs a withdrawal. So does a standby outside `url` that has a default name and changes its address.
- **Not solved.** The primary keeps no trace of a standby without a slot that came and went. Two standbys with one name and one client address look alike.
  A new primary does not know its former name, so a member outside `url` can still be taken for one that was promoted again.
  A cascading host of `url` cannot be told from a direct standby of its chosen name outside `url`, because a WAL receiver shows nothing that identifies its sender.
  Asking each host of `url` for its own position at every marker would decide that case, and put the origin's link to each standby back on the path of every request.
  That was [done later](../../decisions/postgres-standby-identity.md), and replaced the rules in the table. `standby_identity_test.go` has their cases.
