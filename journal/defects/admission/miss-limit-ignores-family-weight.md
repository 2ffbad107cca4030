# The miss limit ignored family weights

- **Found by** an independent model tester of clients' histories.
- **Symptom.** With catalog misses at 20 times the budget, prices got 16% of the origin reads instead of their 80%.
- **Cause.** A node had one token bucket for all families, so admission saw few of the price misses.
- **Fix.** Each family and priority has its own bucket, as it had for the origin's own refusals. Each offers admission twice what it grants that family, and they divide the base rate.
- **Related.** The bound on fetches in flight still ignores the family. Admission holds a fetch for at most 200 ms under overload, so only a slow origin reaches that bound.
- **Tests.** `TestMissLimitPassesMissesOfSmallFamilyToAdmission` and `TestFamiliesShareTheRateOfRefusedMisses`. Three existing tests flooded one family and read another; they now use one.
- **Cost.** Each family has its own first burst of 256 misses.
