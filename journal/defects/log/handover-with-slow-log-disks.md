# With two slow disks, the leader gave up a working leadership

- **Found by:** an independent model tester of the log.
- **Symptom:** with 5 s added to each fsync of two replicas, 2,174 of 2,409 reads of unchanged keys were refused.
- **Cause:** a leader with a slow disk checked only its successor. An election and the first commit of a term need the disks of a quorum, and no head is answered meanwhile. An idle slow disk also counted as healthy.
- **Fix:** a replica reports whether its last write, or the one in progress, took over 200 ms, and measures an idle slow disk again every 2 s. A leader that the origin reaches hands over only if a quorum, with the successor, is current and writes faster than that.
- **Tests:** `TestHeadsContinueWithTwoSlowDisks` and `TestLeadershipReturnsAfterIdleDiskRecovers`, which failed without the fix. On real processes, 0 of 2,403 reads failed.
- **Failed attempts:** a limit of 500 ms exceeded the 400 ms vote timeout, so an independent model tester saw repeated elections with a disk of 450 ms. It is now half of that timeout; the test's cases near it failed before.
- **Cost:** one more field in a replica's status; earlier releases count as fast. While a quorum's disks are slow, the leadership stays where it is.
