# A busy donor kept sending chunks, and its own reads were late

- **Found by:** model reviews of the large runs, and [reproduced on simulated cores](../overload/overload-at-fixed-rates.md).
- **Symptom:** a region is wiped while the others are at 80%. On 9 of 72 seeds they lost reads, down to 56% fresh in a second.
- **Cause:** a node without spare capacity refused other regions' lookups, but still sent chunks. Only the rate yielded, which takes hundreds of milliseconds and ends at a floor.
- **Reverted fix:** while a serving node had no spare capacity, it sent only one chunk every 200 ms. None of the 72 seeds lost a read.
- **Why it was reverted:** an independent model tester kept a donor busy. Each empty chunk of a hot tier cost 200 ms too, so a node that had warmed in 2.4 s had 54 KiB of 3.4 MiB after 75 s. A limit in bytes instead of chunks was not tried.
- **Still open:** `TestWipedRegionCostsSlowDonorsNoRead` is an expected failure.

| Failed attempt | Seeds with losses |
| --- | --- |
| None, as the control | 2 of 24 |
| A least rate that is 50 times lower | 1 of 24 |
| A first rate that is 8 times lower | 1 of 24 |
| Both | 2 of 24 |
| Chunks of 2 ms instead of 20 | Most of 72 |

`region-wipe-at-capacity` on real processes, with `cpu_quota = { cache = 0.15 }` on three shared cores, gave the other regions these fresh shares. Warming took as long as before, within a second.

| Keys/s | Without that fix | With it |
| --- | --- | --- |
| 48,000 | 100%, 99.995% | 100%, 99.997% |
| 88,000 | 99.81%, with 1,872 refusals | 99.92%, with 9 |
