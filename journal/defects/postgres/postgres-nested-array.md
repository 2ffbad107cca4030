# A deeply nested array exhausted the origin

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** One `SET` of 220 kB took 1.8 GB.
- **Cause.** Each level copied the remainder.
- **Fix.** Parsing stops at PostgreSQL's 6 dimensions.
- **Test.** TestJSONFieldIsStoredExactlyOrRejected.
- **Cost.** None.
