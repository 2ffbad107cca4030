# Keys that are created and deleted

## Problem

A deleted key keeps a version, so it stays in the existence filter, and its tombstone is an entry. At 2,500 create-and-delete pairs per second on 300,000 keys,
the filter passed 98.5% of absent keys after 20 minutes, and tombstones evicted live keys that nobody had read yet.

## Tombstones

A tombstone now has a usage of its own, below that of a value that was never read. Two reads between two eviction sweeps promote it, so a popular absent key stays
cached and one read-back after a delete changes nothing. Of 20,000 values in a 4 MiB store, after 200,000 pairs (`TestTombstonesDoNotDisplaceValues`):

| Reads of each deleted key | Before | Now |
| --- | ---: | ---: |
| 0 | 4,465 remain | At least 19,980 |
| 1 | 0 | At least 19,980 |

That was not enough on a fleet, whose local share still fell by 0.27 points. A write that moves a never-read value to another size class needs a page, 16 evicted tombstones do not free
one, and the value was then dropped: 819 of 20,000 once the test also wrote them. Such a write may now use the page reserve after its 16 evictions, as a demanded one does.

## The filter

| Option | Result |
| --- | --- |
| Rebuild from the live keys | Rejected by argument: a deleted key would return to version 0, which is backwards. |
| Double a filter by copying each block | Rejected by argument: the copies are as full as the original. |
| Add layers, each half the size of all before it, full at 18 bits per key (chosen) | 0.58% false positives and 2.5 bytes per key at 11 times the planned keys; 0.86% and 3.2 bytes at 100 times. |

- Eleven times the keys do not fit in the filters' 1/48 of the memory. A larger fixed share would cost every fleet hit ratio, so the store releases pages on demand, one per
  new key, up to a quarter of its memory. One filter grows to at most 2 to 16 MiB, by the node's memory. Past either limit it saturates, and absent reads go to admission.
- A grown filter exceeds a frame. Sending it layer by layer would be wrong when the donor changes, because a key may be in different layers of two copies. A part is therefore a range of hashes
  across all layers, and parts are merged by OR.
- A read of a *deleted* key whose tombstone was evicted still costs an origin read. Only the origin knows its version.

## A logarithmic read counter

The 4-bit counter was linear and aged only on misses, so a store that never evicts saturated it. It now doubles per step from three reads, and 64 reads age one entry.
Its random draws come from a count of reads, which keeps the simulation repeatable. `BenchmarkHotScanCoverage`, 300,000 entries at Zipf 1:

| Reads per entry | Before: 6.1% of the entries cover | Now: 3.0% cover |
| --- | ---: | ---: |
| 4, an hour at the reference load | 77.0% of the reads | 70.5% |
| 90, a day | 10.7% | 70.4%; the ideal is 72.2% |

The hot pass went from a sixteenth to a thirty-second, because the full pass sends its entries again. Hit ratios in percent, from one run of
`go run ./bench hitratio --hitratio-memory-limit 2500000`:

| First logarithmic step; aging per refetch | Zipf 0.99 | Zipf 0.8, 2x keys | Zipf 0.8, 5 shifts | Scans | Newest keys | Tests |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Linear; 48 | 77.6 | 80.8 | 45.2 | 53.6 | 37.6 | |
| 2 reads; 48 | | | | | | A scan evicts 1.8% of the working set |
| 3 reads; 48 | 77.5 | 80.6 | 44.4 | 53.6 | 36.2 | A new working set is only 93% resident |
| **3 reads; 64** | 77.5 | 80.5 | 45.1 | 53.6 | 37.4 | |
| 3 reads; 80 | 77.5 | 80.4 | 45.7 | 53.5 | 38.5 | |
| 4 reads; 80 | 77.6 | 80.8 | 44.9 | 53.5 | 36.7 | The hot pass follows a shift too slowly |

## On a fleet

The `churn` scenario at 9f6e2e5, stretched to an hour: 834 pairs/s, 3,000 reads/s, 300,000 initial keys and 128 MiB per node. Fleet and generator shared one core of a busy machine.
Afterwards 99.46% of the never-written keys and 100% of the live ones were answered locally, and memory had peaked at 95% of its limit. The run missed its two targets for the hour
itself, at 99.58% fresh, because the generator sent 0.37% of its reads late.
