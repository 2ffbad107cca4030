# An earlier reply made a marked-stale one fresh

- **Found by** a model developer who read the RESP pipeline. An independent model tester then checked 170,000 pipelined replies under partitions, and saw no wrong one.
- **Symptom.** In a unit test, a marked-stale result below an earlier fresh reply of its connection was replaced by that reply, and marked fresh.
- **Cause.** The earlier reply's proof is for the earlier command's time, up to a request timeout before.
- **Fix.** The replacement keeps the state of the result that it replaces.
- **Tests.** The case "a marked reply" of `TestLowerVersionIsReplaced` failed without it.
- **Cost.** None.
