# A busy donor kept sending chunks, and its own reads were late

- **Found by:** model reviews of the large runs, and [reproduced on simulated cores](../overload/overload-at-fixed-rates.md).
- **Symptom:** a region is wiped while the others are at 80%. On 9 of 72 seeds they lost reads, down to 56% fresh in a second.
- **Cause:** a node without spare capacity refused other regions' lookups, but still sent chunks. Only the rate yielded, which takes hundreds of milliseconds and ends at a floor.
- **Reverted fix:** while a serving node had no spare capacity, it sent only one chunk every 200 ms. None of the 72 seeds lost a read.
- **Why it was reverted:** an independent model tester kept a donor busy. Each empty chunk of a hot tier cost 200 ms too, so a node that had warmed in 2.4 s had 54 KiB of 3.4 MiB after 75 s. A limit in bytes instead of chunks was not tried.
- **Fix:** while requests queue, a donor idles 50 times as long as its last chunks took, up to 200 ms. See the last section.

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

## A limit in processor time

`TestWipedRegionCostsTheOthersNoRead` failed after a change that only deleted code. Its simulated cores count statements, so any change draws new traces. On 64 seeds it failed
once at 774188c and twice afterwards: its eight seeds had passed by chance. In the failing traces the rate was at its floor, and the donor's queue still grew to 200 ms.

A failure is too rare to compare designs by, so the table has the other regions' slowest read, over the 21 seeds below 96 with 256 connections and small values.

| Design | Slowest read by seed, median and worst, ms | Fresh in the wiped region |
| --- | --- | --- |
| The control | 123, 214 | 43% |
| Refuse other regions' lookups at the first late request | 102, 192 | 38% |
| No chunk while requests queue, which can starve a recipient | 87, 120 | 45% |
| The control, with an advancing clock | 141, 214 | 43% |
| Idle 50 times the chunks' duration (chosen) | 94, 106 | 46% |
| The control at the unscaled rates | 122, 199 | 73% |
| The chosen design at the unscaled rates | 82, 99 | 69% |

An empty chunk takes microseconds, so it costs no 200 ms.
Both tests then passed on 128 seeds each, and the expected failure became an ordinary test.

**On real processes no gain showed, and there is a cost.** In three alternating runs of `region-wipe-at-capacity` on 32 idle cores, the other regions were 99.17%, 100% and 99.96% fresh
without the limit, and 99.47%, 99.87% and 99.32% with it. The measured capacity, and so the load, varied twofold between runs. Their refusals thus have another cause too, which was not traced.
An independent model tester warmed 300,000 entries from a donor that it kept overloaded: 19.7 to 20.1 s at 774188c, and 25.9 and 26.4 s with the limit and the other changes since.
The limit stays because it ends the simulation's losses. Judge it again once those refusals are understood.

**Wrong guess:** the first trial changed nothing, because `Env.Now` is constant during a turn. Letting the simulated clock advance gave the table's figures, and no effect
in production, whose clock still did not; a review of the code found that. Both now implement `Env.GetTurnDuration`.
