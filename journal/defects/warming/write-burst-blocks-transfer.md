# A burst of writes to one partition blocked its transfer

- **Found by** an independent model tester of the cache node.
- **Symptom.** At 24,000 writes a second to one hash tag, 250 ms from its donor, a node was not warm after 40 s.
- **Cause.** A chunk's fences hold 4,096 keys. Past that the whole chunk was discarded, and the same request was repeated. A scan did the same.
- **Fix.** The fences of a transfer keep the lowest hashes from the cursor on, and the cursor advances as far as they reach, so every chunk makes progress. Those of a scan forget their keys and require later evidence, which the origin has. The first part of an existence filter needs every written key, so after an overflow it only creates an empty filter, which collects the keys until the part arrives again.
- **Failed attempts.** Not built: a larger limit only moves the threshold, and a Bloom filter of the written keys would omit rows that `warm` promises.
- **Tests.** `write_burst_test.go` in `internal/cache`; `TestOverflowedSetAdmitsNoReplacedVersion` in `internal/cache/fence`.
- **Cost.** During a burst, the entries past the fences' reach are sent again.
