# A constantly written key starved with a slow origin

- **Found by** independent model testers of the cache node and of overload.
- **Symptom.** With origin reads of 300 ms, no read of a constantly written key above the inline limit was answered.
- **Cause.** The hold of its invalidations ended after 250 ms whatever the fetch in flight, so the fence rejected every reply.
- **Fix.** If the key was invalidated repeatedly during the fill, the hold awaits the fetch, until the proof that it holds back is 1.3 s old. A donor waits 1.9 s for its log instead of 1 s, which exceeds any hold.
- **Failed attempts.** Extending every hold gave the earlier value to the readers of a key that was written once, where a second fetch gets the later one; two existing tests rejected that. Answering the waiters after the invalidation was applied would break the monotonic promise.
- **Tests.** `TestConstantlyWrittenKeyIsReadableWithSlowOrigin` and `TestExtendedHoldKeepsOtherKeysFresh`. The simulation accepts the longer hold only if the key is being fetched at the end of the short one, or the node has paused.
- **Cost.** During such a hold, the partition's proof has 600 ms left instead of about 1.5 s. The key still starves if origin reads take over about 1.2 s, which is past the default request timeout.
