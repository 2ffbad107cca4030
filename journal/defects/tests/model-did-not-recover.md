# Two schedules of the PostgreSQL model did not recover on a busy machine

Both ended with "no recovery within 1m30s", and passed when repeated. Their causes differ. That error now includes `lodestar status`.

## Seed 8: saturated cores

- **Evidence.** The last attempt took about 16 s, which is one request timeout for each of its 16 pipelines. No process logged an error, and the log and the WAL advanced throughout.
- **Cause.** CI ran eight schedules on eight cores, and a schedule keeps more than one busy. The seed has `inline_limit = 0`, so each write causes a miss. A miss waits for a marker, and so for several syncs and wake-ups.
  One that a write overtakes is [refused](../../../docs/reference/known-issues.md#a-miss-of-a-written-key-is-refused-with-a-slow-origin), and recovery needs an attempt without any refusal.
- **Wrong guess.** A livelock of misses beyond the budget. The budget is 40,000, and the refusals named the timeout.
- **Fix.** The stage gives each schedule two cores, and keeps its files on a tmpfs. The test is unchanged.
- **Rejected.** Retrying only the refused keys, which would also pass a fleet that refuses intermittently.

Each row is one trial, while the machine's host took 30 to 40% of the cores' time.

| Condition | Result |
| --- | --- |
| 12 schedules at once on 8 cores, on disk | Seeds 2, 4 and 5, and four copies of seed 8, did not recover |
| Seed 8 on 4 cores, on a tmpfs | Passed in 50 s |
| Seed 8 with 60 ms added to each sync by `strace` | Passed in 192 s. A miss took 95 to 573 ms, and one recovery about 25 s. |
| 4 schedules at once on 8 cores, on disk | All 14 passed |

## Seed 772003: an unlisted standby

- **Evidence.** The origin waited for a promotable standby for a minute, although the only standby streamed. Earlier, a standby had been promoted 1.5 s after its start, during an origin's sync of 0.9 s.
- **Reproduction.** With 0.9 s added to every 12th sync of the origin, nested `switch-over` steps gave the same refusal within 12 promotions. The status named the connection of an earlier standby as unlisted.
  The first failure kept no status, so its cause is inferred.
- **Cause.** A connection is unlisted after `attributionTimeout`, also if the origin's own stall has delayed the host's reply. Once it has ended, no host can account for it.
- **Not fixed.** The refusal is on the safe side, and a withdrawal ends it. A longer timeout would also lengthen the time in which a host hides another standby of its name.
  The timeout was later [deleted](../../decisions/postgres-unlisted-standbys.md): a host without a current reply now accounts for a sender, however long that takes.
