# A row that left the filter in a table's first partition stayed cached

**Found by** an independent model tester, by listing what the decoder takes from a description of the table that may be outdated.

**Symptom.** A row outside `where` was served until its next change.

**Cause.** The stream describes a partition's changes with the root's replica identity, so the decoder trusts those flags only for a table without partitions. It tested that by the count of members, which is also 1 for a partitioned table that has none yet.
With `REPLICA IDENTITY FULL` on the root alone, an update without an old row then meant that the filter's columns were unchanged. The window lasted from the creation of the first partition until the origin's next reading of the catalogs.

**Fix.** The decoder tests the table's kind. Its test for added defaults had the same condition, and has the same fix.

**Test.** `TestRowLeavesTheFilterInTheFirstPartitionOfATable` failed in each of three runs without the fix.
