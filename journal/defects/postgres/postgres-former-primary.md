# The origin followed a former primary

**Found by** an independent model tester of the documented limits.

**Symptom.** With two writable hosts in `url`, `STRICT` returned old rows and acknowledged writes were lost. After a failover, the origin went back to the restarted former primary.

**Cause.** The first writable host was taken for the primary.

**Fix.** The origin probes every address for its system and timeline, and stores the latest timeline before it acts on it. Each request also waits for a query of
every other responsive address. A superseded server is followed again only after an operator puts a single-use token in a comment on its publication.
Operators' commands select the latest timeline too.

**Tests.** `TestOriginNeverReturnsToASupersededPrimary`, `TestPromotionOfAListedStandbyEndsTheSession`, `TestSelectPrimary`, and the model's `fail-over` action.

**A fault of the first fix.** `TestSwitchoverToADistantHost` failed once on a loaded machine. Two queries of one host overlapped on its connection, so each
took two round trips, and a host 125 ms away counted as slow and was not awaited. Queries now run one at a time, and a host is slow only after a wait has
expired. `TestConcurrentRequestsWaitForADistantEndpoint` failed before that.

**A second fault,** found by an independent model tester of the operator's tools: the origin returned to a former primary whose timeline had the same number as its successor's, after
two promotions without an archive or a start from a base backup. It now records where it left a history: at a lost position, or at a move to another address. Another run of a server that does not continue its
position, and has the slot at or before that point, needs the confirmation. `TestOriginNeverReturnsToAFormerPrimaryOfTheSameTimeline` failed before. The cost: a second restore of a disk snapshot on one timeline needs it too, which the model
now gives after such a step. A first form recorded only that the timeline had forked. A second tester broke it three ways: a copied data directory left no mark, an invalidated slot was exempt, and a second
`create-log` after a plain restart was refused. A unit test of the slot rule had those cases. A former primary whose slot was dropped, or the first return to one behind an unchanged address
after a move that lost no position, looks exactly like a first restore, and is followed.

**Rejected, not built.** Always following the later timeline: after a mistaken promotion, applications with the same URL still write to the first host. The origin refuses then.

**Cost.** A miss or write waits one to two round trips to the most distant listed standby, up to 500 ms. A silent host delays each selection by 750 ms. A restore to an earlier
timeline needs one SQL statement. The store has one more key, which earlier releases ignore.

**What cannot be decided.** Take two runs in which a listed host is silent: in one it is a standby that is off, in the other it was promoted behind a network partition.
The former primary is told of neither, so the origin receives the same bytes in both. Refusing in the second means refusing whenever a standby is down. The same holds for a
primary that `url` does not list. `TestUnfencedFormerPrimaryIsRefusedWhileItsSuccessorIsUnreachable` is the expected failure.

**A lost or old record.** After `create-log` on a lost disk, the origin followed whichever server replied. `create-log` now needs a reply from every host, and stores their timelines and the primary. Unless
the directory already names that run, it marks the record as incomplete: a server that has the slot and does not continue the position then needs the confirmation, at any LSN, unless its timeline is later.
Tests: `TestSurveyReplacesALostLineage`, `TestCreateLogNeedsEveryHostAndRecordsThePrimary`. The cost: a host that is down must be removed from `url`, and
a restart of PostgreSQL before the origin's first start, or together with an invalidated slot, needs the confirmation. If `url` leads only to a former primary during `create-log`, nothing that is left shows it.
A random tag in a large object would identify each history without a slot. It was not built: the origin would write one at each restart, and another role's `pg_dump` needs a grant on each.

**A third fault,** found by an independent model tester of the PostgreSQL origin: three ways to leave a slot were not recorded. A confirmed restore readmitted the former primaries of its timeline, and `create-log`
erased the position that bounded the slot. Both now mark the record as incomplete. A stream advanced a former primary's slot past the bound before it found the discontinuity, so the bound now rises before the stream starts.
Tests: `TestConfirmedRestoreAdmitsNoFormerPrimary`, and two tests of the slot rule.

The rules about slot positions, and their tests, were later [replaced](postgres-accepted-history.md). `TestDiscontinuityNeedsTheAcceptedRunOrAPromotion` and `TestOldCopyOfALineageAdmitsNoFormerPrimary` test the new rule.

The probing of other hosts was later [replaced](../../decisions/postgres-standby-acknowledgement.md) by the standbys' acknowledgement, which closes the undecidable case by refusing in both runs.
