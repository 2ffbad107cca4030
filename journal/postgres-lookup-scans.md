# Misses scanned whole tables

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** 10,000 misses read over 18M rows.
- **Cause.** A composite lookup was a join, and a lookup ignored its index's collation.
- **Fix.** One index probe for each key, with the index's collation, and `enable_seqscan = off` on read connections. Writes and scan pages still use the column's collation.
- **Test.** TestLookupUsesTheKeyIndex.
- **Cost.** Not measured.
