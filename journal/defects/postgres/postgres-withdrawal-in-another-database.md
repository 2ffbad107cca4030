# A withdrawal reached another database's standby

**Found by** an independent model tester, with one database for each shard.

**Symptom.** The command that the status printed also withdrew a healthy standby of the same name. Its later promotion went unnoticed: old rows and lost writes.

**Cause.** The command went to every origin, and each resolved the name by itself. With addresses instead of names, a host without its port, and the name of a slot, could still match in two databases. The full address failed at the other origins.

**Fix.** The command lists the standbys first, refuses a target that matches two, and goes only to the origins that have it. The name of an unlisted standby includes a start time on its primary. The status warns of a withdrawn standby that streams.

**Cost.** One more request to each origin. While one does not reply, the target must be a full name.

**Tests.** `TestStandbyCommandReachesOnlyTheShardsOfOneStandby`, `TestStatusWarnsOfStandbysThatMustNotBePromoted`.
