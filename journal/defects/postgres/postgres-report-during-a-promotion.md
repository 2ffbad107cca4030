# A standby's report during its promotion showed a former primary

**Found by** an independent model tester, by reading each way in which a host leaves the set of promotable standbys.

**Symptom.** A promotable host of `url` was promoted, and markers counted on the former primary until the next login to that host, 2 s later. A partition in that time would have made it last.

**Cause.** The report read the timeline from the control file, and `pg_is_in_recovery()` later in the same statement. After an earlier failover, a standby's control file has the previous timeline for minutes.
A backend that was descheduled between the two reads, across the end of recovery, so reported a primary of an earlier timeline than the followed one. No marker waits for such a host.
The checkpoint after a promotion could do the same between the reads of the control file's two fields. Both need a stall at one point of one statement; the reproduction forced it with a lock.

**Fix.** The statement reads the state of recovery, then the recovery timeline, then the checkpoint's. Each earlier result is then valid or superseded by a later one.
Comparing the timeline with the one that the host had streamed was not built, because it misses a host without a record.

**Test.** `TestReportDuringAPromotionShowsNoPrimaryOfAnEarlierTimeline` failed without the fix.
