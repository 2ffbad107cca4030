# Recovery from a gap waited for unrelated tables

**Found by** an independent model tester of the documented limits.

**Symptom.** After an empty partition was dropped, prices were refused until a transaction on an unmapped table ended.

**Cause.** A removed partition, and any recovery across a restart, were treated like a table that joins the publication. Any family's backlog delayed every recovery.

**Fix.** Only a table that may have joined widens the wait. A narrow recovery keeps its definition in the stored position, in the same format, and waits only for its own family's backlog.

**Tests.** `TestRecoveryIgnoresWritersOfOtherTables`, `TestRecoveryIgnoresTheBacklogOfOtherFamilies`.

**Cost.** None known. An attached partition or a changed publication still waits for all writers and the whole backlog.
