# One permit paid for three queries

- **Found by** an independent model tester of the PostgreSQL origin.
- **Symptom.** After `budget 100` returned, the database saw up to 412 key reads in a second.
- **Cause.** A fill queried a changing row up to three times, and the gate used the budget from the arrival of the read.
- **Fix.** A fill queries once. Admission repeats the read with a new permit, up to three reads in all. The gate gets each new budget at once. The peak is now 100.
- **Tests.** `TestEachQueryOfAChangingRowIsAudited`, `TestQueuedReadObeysALoweredBudget`.
- **Cost and limits.** A repeat takes a round trip to admission. An admission server of the previous release repeats nothing.
