# Workers evicted read entries while others kept unread ones

**Found by** an independent model tester of the workers, with three scripts.

| Case | Before | After |
| --- | --- | --- |
| Unread writes under one hash tag: origin reads for 150,000 keys | 76,400 to 77,100 | 0 |
| A `drain` of a never-read partition, for 155,190 keys | 9,400 to 14,700 | 0 |
| Unread writes of 300 kB | 3,600 to 4,400 | 0 |
| The reads move to one worker's partitions | A third miss for ever | Under 2% from round 25; one worker needed 14 |
| A small node copies 600,000 entries: hot ones that it lacks, of 135,000 | 12,300 | 0 with one or four threads; 4 from snapshots |

**Causes.**

1. A sample was 32 consecutive slots. Partitions differ in their reads, and so do the hash ranges of a transfer, so it often had only hot entries. Eviction and the comparison of segments both used it.
2. A shortage of unread entries could take a page of read ones, and turnover was compared before frequency.
3. Pages moved only after the recipient's evictions, so it lost an entry for each that it gained.
4. Aging and the history of evicted keys were each segment's own.
5. `ReleasePage` took from the largest segment, whatever it held.

**Fix.** One sample, `sampleBuckets`, serves eviction and the comparison: 32 runs of about 16 entries, spread over the pages of leaves by a golden-ratio sequence. Its 16 lowest scores are the next victims.
A segment asks for twice the pages that it has lately filled, before it evicts; without that margin, a stream of hot entries lost 8%. A page moves by evicting only entries that are read no more often than those that it saves, and unread entries save nothing that was read.
Between equal frequencies, turnover per page of that frequency decides, so those entries leave all segments at one rate. Aging credit and the history belong to the store. Readers are unchanged.

**Wrong guess:** that shared aging would end the idle worker's case. The misses fell only to 8% in 10 rounds of the unit test, and to 1% with one history. The busy segment's history was sized for its share,
so colliding keys were never recognized as refetches: they entered with the lowest frequency, earned no aging, and were evicted again.

**Not built:** exact counts of each frequency, which every promoting read would have to update; and a sweep that skips hot ranges, whose pause grows with the store.

**Tests:** the five of `internal/cache/store/eviction_test.go`. Three were expected failures; the other two lost 47% and 29% of the hot entries before.

**Cost.** A sample is about 64 prefetched cache misses per 16 evictions. A full store with demand samples every segment in each `Rebalance`. An adopted memory file keeps its layout, but the history of an earlier release matches
no key if there are several workers, which only delays aging. Pages move at 256 KiB per millisecond at most.

Hit ratios in percent, before and after, for 600,000 reads of 250,000 keys in 8 MiB. They are single runs of a temporary test, because `bench hitratio` did not finish on the busy machine.

| Segments | Zipf 0.99 | Zipf 0.8 | Zipf 0.8, 5 shifts | Zipf 0.99 with scans |
| --- | --- | --- | --- | --- |
| 1 | 75.28, 75.27 | 52.86, 52.87 | 37.99, 38.55 | 47.61, 47.52 |
| 4 | 74.98, 74.99 | 52.28, 52.28 | 37.76, 38.29 | 47.50, 47.41 |
