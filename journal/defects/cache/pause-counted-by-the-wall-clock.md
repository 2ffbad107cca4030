# Evidence outlived a pause that only the wall clock counted

- **Found by:** a model developer who checked which cases of [a hidden pause](../log/log-and-security-leads.md) can be decided.
- **Symptom:** on virtual time, a machine resumed after an hour that `CLOCK_BOOTTIME` had omitted, and its wall clock was corrected, as a guest agent or a time service does. Nodes and gateways served replaced values as fresh. Nodes also exceeded `max_stale` and their name's lease.
- **Cause:** every age came from `CLOCK_BOOTTIME` alone.
- **Fix:** each turn and each batch of hits compares the wall clock with the monotonic one. After a forward step of over 25 ms, no earlier proof, hot copy, fetch or lease answers a new request.
- **Rejected:** adding the step to `clock.Now`. That is less code, but a step can be an error. It would then shorten a successor's wait for a name and admission's window, and extend a write's deadline at the origin.
- **Tests:** `hidden_pause_test.go` in `cache` and `gateway`, and the `wallClockStep` mutants. No real clock was stepped, because the machine was shared.
- **Cost:** one `time.Now` for each turn and each batch of hits. After a step or a suspension, requests wait for the next head, which is queried every 100 ms. A node without the log then ends its marked-stale replies.

## What remains

| The pause is counted by | Result |
| --- | --- |
| `CLOCK_BOOTTIME` | Evidence expires, as it did before. The same tests cover it. |
| The wall clock, before a read arrives | Fixed |
| Neither, when the read arrives | An assumption of the guarantees, which `TestPauseHiddenFromAllClocksKeepsTheProofUntilItExpires` pins. |

Take two runs with the same history up to an instant. In one, a read arrives next. In the other, the machine and all its clocks stop for an hour, the key is written, and the same read is the first input afterwards.
The node's memory, clocks and input are equal in both, so it acts alike in both. If it answers from memory in the first, it is wrong in the second. Only a message that it sends after the read arrives can tell them apart,
which is a round trip for every read: `STRICT`. The alternative, that no write commits until every node has confirmed it, lets one paused node stop all writes for good, because a timeout assumes a clock again.
