# The simulation's deadline for a scan ignored the budget

- **Found by** a model developer, when seed 27 of `TestScanSeeds` failed once.
- **Symptom.** The scan was not complete after 32 s.
- **Cause.** The test, not the scan. Its deadline assumed the requested 40 rows a second, but since every row takes a permit, the budget of 12 is the limit. Any new message changes a seed's schedule, so the added pings exposed it.
- **Fix.** The deadline uses the lesser of the two rates, with the same allowance of four times the keys.
- **Tests.** The tree of the commit that made scans take permits, with the pings added, fails at seed 27 with that deadline of 32 s, and passes with the corrected one alone. Traces show scans at the budget less one permit per admission server, as the deadline assumes. Of 156 seeds at a budget of 12, the slowest needed 40 s of its 68 s.
- **Cost.** None.
