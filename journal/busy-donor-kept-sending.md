# A busy donor kept sending chunks, and its own reads were late

- **Found by:** model reviews of the large runs, and [reproduced on simulated cores](overload-at-fixed-rates.md).
- **Symptom:** a region is wiped while the others are at 80%. On 9 of 72 seeds they lost reads, down to 56% fresh in a second.
- **Cause:** a node without spare capacity refused other regions' lookups, but still sent chunks. Only the rate yielded, which takes hundreds of milliseconds and ends at a floor.
- **Fix:** chunks follow the rule of lookups. While a serving node has no spare capacity, it sends only one every 200 ms, so that a region still becomes warm. None of the 72 seeds loses a read.
- **Tests:** `TestBusyDonorSendsFewChunksButNeverStops`, and `TestWipedRegionCostsSlowDonorsNoRead`, which was an expected failure.
- **Cost:** 8 s after the wipe, the simulated cold region is 86.8% fresh instead of 89.5%. A donor that is always busy sends about 200 KiB/s.

| Failed attempt | Seeds with losses |
| --- | --- |
| None, as the control | 2 of 24 |
| A least rate that is 50 times lower | 1 of 24 |
| A first rate that is 8 times lower | 1 of 24 |
| Both | 2 of 24 |
| Chunks of 2 ms instead of 20 | Most of 72 |

`region-wipe-at-capacity` on real processes, with `cpu_quota = { cache = 0.15 }` on three shared cores, gave the other regions these fresh shares. Warming took as long as before, within a second.

| Keys/s | Before | After |
| --- | --- | --- |
| 48,000 | 100%, 99.995% | 100%, 99.997% |
| 88,000 | 99.81%, with 1,872 refusals | 99.92%, with 9 |
