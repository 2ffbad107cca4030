# Seven fault tests had become weaker

- **Found by** model reviewers who compared the tests with those of the release.
- **Cause.** After a failure or a change of design, each test was relaxed by more than that needed.

| Test | Weaker form | Present form | A defect that it detects |
| --- | --- | --- | --- |
| A simulated node's holds | 1,350 ms for any key that is being fetched | 270 ms; 1,320 ms from a fill's second invalidation, as documented | Every hold is extended: 8 of 300 seeds fail, and none did |
| Each seed's overload check | Load avoided a node at its limits | An open loop. Seeds with 3 fills run the release's load of one key at 60%, and then the limited one. No read may stay unanswered. | Waiters are lost at their limit during the trigger: 11 of 54 seeds with 3 fills fail, and none did |
| A scenario's final checks | A minute per 2 million writes for each | Only for the read-back | `TestOnlyTheReadBackGetsTimeForMoreWrites` checks the timeouts |
| `start_scan` | Waited for the command's first progress | No wait | [`warm` failed during an origin's restart](../warming/warm-starts-during-origin-restart.md) |
| The router's polling | A manual clock, and at most 16 pending pages | Also the real clock, without that limit | A poll drops its tasks; polling never ends |
| Silent handshakes | Closed in any order | Also the release's form | [The older stayed open](../security/silent-handshake-order.md) |
| The hand-over to the native protocol | Only the client closed | Either side closes, and the memory must be released | The handler's close releases no slot |

The bound on holds found [an extension after one write](../warming/transfer-extended-a-hold.md) and [fills without a waiter](../cache/refused-read-kept-a-fill.md).

- **One finding was too broad.** Nine seeds in ten have 4,096 fills and 32,768 waiters, and the load has at most 20 keys and 1,024 pending reads at a node. Those seeds never drew a page again.
- **Two released forms were wrong.** The hand-over's mock closed its stream right after a write, although `Close` discards unsent output; it now closes once that is sent.
  The router's test needed a rate of pages that a contended core cannot post, and failed 4 of 4 runs there. If polling has not started after 500 ms, the test now also charges the router's message budget, and the load continues. The mock still does not shed.
- **Limit.** Neither the released nor the restored router test fails without the extra turn at the end of polling. By reading, the timer then runs the task.
- **Failed attempt.** The first observer of fills missed the requests of native connections, and so reported a legitimate extension on seed 9100454.
- **Cost.** A second overload check on a tenth of the seeds, and about 1 s in the router's tests.

## Independent review

An independent model reviewer accepted the router's and the RESP mock's replacements, and the PostgreSQL model's evidence. It found that the overload trigger ran with the origin's latency capped at 1 s; that cap now applies only after the trigger.
Two checks remain weaker than at 1b1f8b8: a hold may last 1,320 ms after a second invalidation, and the read-back gets another minute per 2M writes.
