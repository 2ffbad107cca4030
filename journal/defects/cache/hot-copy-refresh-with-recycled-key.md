# A hot copy was refreshed under a recycled key

- **Found by** a model developer, by reading the cache node.
- **Symptom.** None on real processes. In a test, the refresh fetched another key, so the copy expired.
- **Cause.** The node read the request's key after `Done`, when the server may reuse its buffer.
- **Fix.** It uses the copy's own key.
- **Related.** The slow path compares `Floor.Index` without the log's ID, but `startRequest` has already refused a floor of another log, and a change of log refuses every waiting read.
  `TestReadWithFloorOfReplacedLogIsRefused` passed without a change.
- **Test.** `TestHotCopyIsRefreshedAfterRequestKeyIsRecycled`.
- **Cost.** None.
