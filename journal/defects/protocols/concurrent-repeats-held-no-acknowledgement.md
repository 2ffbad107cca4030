# A second repeated read held no acknowledgement

**Found by** a model tester, who read the fix of [the native reply order](native-reply-order.md). It was not shown on real processes.

**Symptom.** While a connection repeated one overtaken read, the acknowledgements of its writes did not wait for any further repeated read, of any key. Those writes could overtake that read at each attempt. No version fell, but the read could run into its timeout.

**Cause.** `addCompletion` deferred `endRepeat` whenever the connection had a repeat. For a read that was overtaken for the first time, that removed the entry which `repeatRead` had just added.

**Fix.** An overtaken read ends its previous repeat before it begins the next, so a read never has two entries.

**Test.** `TestAcknowledgementWaitsForEachOfConcurrentRepeats` failed without the fix, with one key and with two.

**Cost.** None.
