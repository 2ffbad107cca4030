# The PostgreSQL model had been loosened, and drew no trigger beside a write

- **Found by** an independent model reviewer of the tests' history.
- **Symptom.** The model passed on a release that acknowledged skipped writes and followed a former primary.
- **Cause.** Several checks were exempted after they failed, and no action combined a write with a trigger or an unobserved migration.
- **Fix.** Each plan ends with a directed step, so a seed keeps its five drawn steps.

| Check | Now |
| --- | --- |
| Reads and writes after an unfenced switchover | No exemption remains. |
| Kept entries of `columns = ["*"]` | Exempt only in a step that adds a column. |
| Lost writes after a crash | Allowed only for the table that is unlogged. While the value's column has another name, the check waits for its return. |
| A catalog rewrite without the standby | `block-catalog-rewrite` opens its connection first, and the fleet recovers. |
| The shop over a Unix socket, with shared readers and pages of 3 products | Runs beside the TCP form. Neither lost a read at CI's size. The full size was not run again. |
| Refusals of an undisturbed table | Any fails, in the shop too, unless a probe saw the machine stall or saturate in the 4 s before it. One that names the other table always fails. The output counts the pages after a stall: 197 of 363 for one schedule on two cores, and all for three. `-ignore-stalls` replaces `-forbid-refusals`, which was never the default. |

- **Test.** On 1b1f8b8, the directed steps fail 4 of 4 seeds for skipped writes, statement triggers and a former primary, and 2 of 4 for migrations.
- **Failed attempt.** The migration step first passed there: the gap makes a wrongly converted write unknown, and the oracle accepts any effect of those. The step now checks the stored text.
- **Failed attempt.** A probe of only timers and syncs. With eight schedules on two cores, its wake-ups were about 2 ms late while five schedules had a refusal. Eleven more never answered every key within 90 s, seven of them before any fault. One schedule can fill two cores, and the same seeds passed three at a time.
- **Cost.** A sixth step in each schedule, and a second shop of about 70 s.

An independent model review found two further exemptions:

- **Saturated cores** excused most of CI's pages, because the other packages ran beside the model. `.ci/run` now repeats three schedules alone, with four cores for each.
  A required share of judged pages was tried and dropped: on two cores of a busy host, 0 of 366 and 0 of 245 pages were judged, so it would be a speed target.
- **After one `create-log`** the model confirmed every later refusal of a primary. It now confirms only in a step that needs it.
