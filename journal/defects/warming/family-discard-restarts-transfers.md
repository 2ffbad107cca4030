# A discard of any family restarted every transfer

- **Found by** an independent model tester of the cache node.
- **Symptom.** With a `TRUNCATE` of a one-row table every 5 s, a transfer of 10 s never finished.
- **Cause.** A family's discard started a new epoch to fence values in flight, and that ended the transfer.
- **Fix.** `install` now rejects discarded values by their version, so the epoch stays. Only the chunk in flight is requested again, because it may hold an outdated existence filter.
- **Tests.** `TestTransferContinuesAcrossFamilyDiscards` in `internal/cache`. `TestFamilyDiscardDropsFilterInFlight` guards the rule that remains.
- **Cost.** None.
