# A refused start changes an unfinished copy (open)

- **Found by** an independent model tester.
- **Symptom.** A copy over an earlier copy ends inside the WAL, and the origin refuses to start. It refuses the finished copy too, and `create-log` then loses acknowledged writes.
- **Cause.** If `checksums-v1` is still the earlier copy's, `verifyDatabase` takes the newer manifest for a run of an earlier release, and checks nothing. Pebble flushes the truncated WAL and writes a later manifest, which the finished copy does not replace.
- **Test.** `TestUnfinishedCopyWithOutdatedChecksumsIsRefusedUnchanged` is an expected failure.
- **No fix was attempted,** for lack of time. From reading, refusing a newer manifest while a recorded WAL remains is not enough: the comparison with the log also follows Pebble's first write. The store would have to stay read-only until then.
