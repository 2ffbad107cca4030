# Commits that waited for a standby deadlocked the origin

**Found by** an independent model tester of the PostgreSQL origin.

**Symptom.** After a synchronous standby restarted during four large updates, every read was refused until the origin restarted.

**Cause.** The invisible commits filled the decoder's queue, and the applier took a new snapshot only when something arrived through it.

**Fix.** The applier takes a snapshot every 100 ms while a commit is invisible.

**Tests.** `TestApplierResumesAfterInvisibleCommitsFilledItsQueue`.

**Cost.** Ten catalog queries a second meanwhile.
