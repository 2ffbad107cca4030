# A miss of a lagging family timed out if another region had the key

- **Found by** an independent model tester of the cache node.
- **Symptom.** The read waited for the whole request timeout.
- **Cause.** The other owner answered that it was busy, so the fill never reached admission.
- **Fix.** An owner reports a miss for a lagging family.
- **Test.** `TestMissOfLaggingFamilyReachesOriginDespiteRemoteEntry`.
- **Cost.** One origin read for such a miss.
