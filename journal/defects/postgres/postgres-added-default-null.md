# The NULL of a column with an added default

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** On 16.1, a `NOT NULL` price became absent. On every release, an update of a row with a NULL key was a gap.
- **Cause.** Old releases send NULL for a default that a stored row predates. The origin always trusted that in a new row, and never in an old one.
- **Fix.** One rule for both: it is distrusted before 14.11, 15.6 and 16.2, and for partitioned tables.
- **Test.** TestNullOfAnAddedDefaultIsReliableOnlyOnFixedReleases, TestUpdateOfARowWithoutAKeyIsNoGap.
- **Cost.** Where it is distrusted, a NULL value costs a query, and a NULL key is a gap.
