# Refused keys blocked the other misses of their family

- **Found by** an independent model tester of clients' histories.
- **Symptom.** Reads of 20 oversized rows made a node refuse every other miss of that family.
- **Cause.** The family's miss limit gave its last tokens to the keys that missed most, which were the refused ones.
- **Fix.** After a refusal by the origin, the last tokens go to the keys that missed least.
- **Test.** `TestRefusedKeysDoNotLimitOtherMissesOfTheirFamily`.
- **Cost.** While a part of a table fails, the family's popular keys have no priority at the node.
