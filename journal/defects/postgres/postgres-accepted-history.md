# A former primary without a slot was followed

- **Found by** independent model testers of the origin's fixes.
- **Symptom.** `STRICT` returned an old value, and a write was acknowledged, on the cluster from before `pg_upgrade` at the first upgraded start. A former primary of the same timeline whose slot was dropped was followed too, and after a lost disk one of a newer system or an abandoned later timeline. In the other direction, every failover after an undone `pg_upgrade` needed a confirmation.
- **Cause.** The origin accepted any server unless a heuristic recognized it as a former primary: the position of its slot, or the order of system IDs. At an upgrade it compared a system's ID with itself.
- **Fix.** The default is now to refuse. A server is followed if it is the accepted run, repeats the anchor, or has a later timeline of the accepted system. A confirmation, `create-log` or an upgrade can leave abandoned timelines with higher numbers, so a promoted server must then have replayed a commit from after that event. The heuristics are deleted. The lineage has format 4, and formats 1 to 3 are read.
- **Tests.** `TestServerWithoutASlotNeedsAConfirmation`, `TestRefusedSystemAtAnUpgradeLeavesTheCurrentOneUsable`, `TestFailoversAfterALostDiskNeedNoConfirmation` and `TestDiscontinuityNeedsTheAcceptedRunOrAPromotion`.
- **Rejected.** A confirmation for every server without a slot. Before PostgreSQL 17, each failover would then wait for an operator.
- **Cost.** One SQL statement, and refusals until it runs, after a restore on the same timeline, a major upgrade, or a restart together with a lost slot. A restart also erases the time of the last replayed commit, so an independent model tester saw a switchover refused after `create-log` and a restart of the standby. The timeline's fork position would survive that, but an abandoned history can have forked at any position.
- **What cannot be decided.** `create-log` on a lost disk takes the primary that `url` leads to, because nothing else is left. The time of a replayed commit is from a database server's clock, so after a lost disk, a promotion that preceded `create-log` by less than those clocks differ counts as later.
- **The former primary's slot** stays when that server rejoins as a standby. The origin does not drop it: before PostgreSQL 17 it cannot tell it from a copy that a failover manager maintains. The switchover procedure has the statement.
- **The model** was meant to confirm any refusal after one `create-log`. It now confirms only within a step that can need it. It had in fact never confirmed anything, because it looked for the statement in the error of a `status` that succeeds.
- **An old copy of the directory** could forget a promotion that caused no record, as a model reviewer found by reading. Following another timeline now commits one, so the log exposes that copy: `TestPromotionWithoutAGapCommitsARecord`.
