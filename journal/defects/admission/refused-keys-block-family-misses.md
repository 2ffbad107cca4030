# Refused keys blocked the other misses of their family

- **Found by** an independent model tester of clients' histories.
- **Symptom.** Reads of 20 oversized rows made a node refuse every other miss of that family.
- **Cause.** The family's miss limit gave its last tokens to the keys that missed most, which were the refused ones.
- **Fix.** The limit remembers up to 1,024 keys that the origin has refused, and gives them only the tokens that all others leave.
- **Failed attempts.** Reversing the order of all keys after a refusal by the origin passed the test, but took the priority from popular keys, and cannot share a limit with refusals for the budget.
- **Test.** `TestRefusedKeysDoNotLimitOtherMissesOfTheirFamily`.
- **Cost.** A refused key is retried less often while its family's limit is in force.
