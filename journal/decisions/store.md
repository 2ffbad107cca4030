# The store: layout, concurrency and eviction

## Problem

A node holds 15M entries of about 116 bytes (key and value). The targets are at most 17 bytes of overhead per entry,
85% live data after overwrites of varied sizes, otter's hit ratio within a point, 5M Puts/s, reads without a shared
lock, and a scan cursor that is valid in another process. The two memory targets nearly coincide:
116 / (116 + 17) = 87%, which leaves about 2% for fragmentation.

| Target | Measured | Met |
| --- | --- | --- |
| Overhead at 15M entries, 4-byte versions | 16.78 bytes | Yes |
| Live data after 150M varied overwrites, 1.8 GB limit | 85.9% (85.2% at 360 MB) | Yes |
| Hit ratio against otter, ten synthetic traces | -0.60 to +3.27 points | Yes |
| Batched read, uniform / Zipf 0.99 | 131-162 / 110-133 ns per key | 3-4 times the roofline |
| Overwrite, with / without `Prefetch` | 214-235 / 664-840 ns | No: 4.3-4.7M/s |
| Insertion in hash order, with parsing, hashing and page faults | 341-722 ns | No |
| Insertion in random order, with key construction and page faults | 492-1,046 ns; 689-1,375 ns when the store fills | No |
| Scan | 150-167 ns per entry | |
| Slowest of 100 consecutive 1 MiB Puts into a full store | 3.8 ms | Yes |
| `New` and `Close` | 45-48 µs | |

Peak RSS of the whole test process was 1,024.02 MiB with a 1,024 MiB limit.

```
go test ./internal/store -run '^$' -bench 'Resident|Load|New' -v -count 3 -cpu 2
go test ./internal/store -run '^$' -bench Varied -cpu 2
go run ./bench hitratio
```

The machine was a 32-core AMD EPYC virtual machine at 2.8 GHz, shared, with a load average of 10 to 140. Differences
under about 25% between single runs are noise. Its costs, from a separate program with huge pages:

| Operation | Time |
| --- | --- |
| Dependent random load, 2 GiB | 335 ns (nested page walks) |
| Independent random loads | 23 ns each |
| Locked addition | 8 ns |
| First touch of memory that the guest has not used lately | 16 µs per 4 KiB, so 8 ms per huge page |
| First touch of memory that it has | 0.16-0.2 µs per 4 KiB; 2.5 µs without huge pages |

The slow first touch is about 500 ns per entry. It explains the upper end of the insertion figures, and it is a pause
that the store does not bound.

## Layout

These options were compared by arithmetic. Only the chosen ones were built.

| Option | Estimate | Decision |
| --- | --- | --- |
| Log-structured segments | With 3-4% dead space, cleaning copies each byte 12 times or more | Rejected |
| Slabs with classes 1.25 times apart | About 12% padding | Rejected |
| Slabs with classes 2 bytes to 1% apart, and compaction by page | About 1 byte of padding, and one page of holes per class | Chosen |
| One resizable table per partition | A rehash pause; insertion in hash order clusters | Rejected |
| Extendible hashing | Leaves split together: 6.5 to 13 bytes per entry, depending on the count | Rejected |
| The same over a position whose slope doubles across the range | Leaves split at different times: about 9.5 bytes at any count | Chosen |

An entry costs its 5.8-byte slot at about 62% load, a 2-byte header, its version and padding. Neither hash nor partition is
stored, so splits, scans and compaction rehash the key. A large value is a chain of equal chunks, so there are no large
classes and one pool of pages serves everything, the index included.

## Concurrency

- A sequence number in each bucket would have had 16 bits, which a descheduled reader can see wrap. There are 255
  64-bit sequence locks instead.
- They are indexed by *tag*. A reader decodes the cells of other keys with its tag, and a freed cell can come to hold
  user bytes that look like its key. A lock indexed by other hash bits would not notice.
- Readers write usage bits into leaves. Validation cannot undo a write, so a page of leaves waits for the reads in
  progress before it holds anything else. The same registry makes `Close` safe during reads.
- Readers first used a plain store for usage. That can revert a neighbour to "never read", which speculative Puts
  may evict. Compare-and-swap cost nothing measurable (149 and 153 ns).

Five mutations were tried against the tests: no sequence validation, no epoch validation, no key comparison in the probe,
no lock around a move, and a pin that does not follow a move. The last two survived the stress and model tests, and
now have a deterministic test.

## Read speed

The roofline benchmark prefetches one random line and one random cell and copies the cell: 38-41 ns per key. Each row
adds one change. Times are ns per key at 15M entries, from single runs; neighbouring rows also ran side by side.

| Change | Uniform | Zipf | In cache | Prefetched overwrite |
| --- | --- | --- | --- | --- |
| Three stages, a prefetch call per key (71c9fdb) | 418 | 365 | 110 | 644 |
| Release stores instead of locked additions | 424 | 347 | 114 | 603 |
| No nil check on the leaf (207b878) | 240 | 237 | 123 | 317 |
| Prefetches in tight assembly loops (edf2888) | 145, 198 | 159, 169 | 95, 98 | 246, 240 |
| Candidate cell carried between stages (0ee5a21) | 149 | 148 | 83 | 220 |

- The first version was five times the roofline, and I suspected the machine. The disassembly showed a `TESTB` on the leaf's
  first line: Go's nil check for `&l.buckets[i]` was a third, serial cache miss.
- A prefetch that misses the TLB does not retire until its page walk ends. With dozens of instructions between prefetches
  few walks overlap. Tight loops also took the roofline itself from 64 to 41 ns.
- A single lookup takes 725-776 ns, so batching gains about five times.
- Prefetching three overflow buckets and the history before insertions gained nothing: 649-1,003 ns against 492-1,009
  (566305e, removed in 443a7d5).
- What remains is 51-76 ns of instructions per key that do not overlap the misses. Interleaving one group's prefetches
  with the previous group's copies is the next thing to try.

## Eviction

Linked lists cost 8 bytes per entry, so the policy is sampled LFU over the index: 4 bits of frequency and a recency bit
per slot, and a history of 1-byte fingerprints of evicted keys in 1/128 of the limit. Aging is paid for by misses, in
64ths of halving one entry's frequency. A miss of a lately evicted key shows that the working set moved; other misses
may be a scan.

Points against otter at 22,500 entries. Parameters are sample size, recency bonus, aging per refetch and aging per miss.

| Parameters | Zipf 0.99 | Zipf 0.8 | Zipf 0.8, 5 shifts | Scans | Loop | Newest keys |
| --- | --- | --- | --- | --- | --- | --- |
| 32, 1, 64, 4 (first guess) | -0.51 | -1.08 | +2.66 | -0.76 | -2.13 | +4.95 |
| 16, 1, 64, 4 | -0.68 | -1.33 | +2.87 | -0.74 | -2.32 | +5.47 |
| 64, 1, 64, 4 | -0.32 | -1.05 | +2.57 | -0.41 | -1.69 | +4.40 |
| 32, 3, 64, 4 | -0.54 | -1.18 | +2.63 | -0.73 | -2.05 | +5.36 |
| 32, 1, 128, 4 | -1.04 | -2.64 | +3.58 | -0.93 | -3.05 | +6.93 |
| 32, 3, 256, 0 | -2.25 | -4.82 | +3.69 | -1.10 | -3.79 | +7.62 |
| 32, 1, 32, 8 | -0.46 | -0.88 | +2.49 | -1.10 | -2.86 | +3.69 |
| 32, 1, 16, 1 | -0.20 | -0.35 | -2.12 | -0.12 | -0.85 | -2.50 |
| 24, 1, 64, 1 | -0.54 | -0.86 | +2.01 | -0.25 | -0.97 | +4.41 |
| 32, 1, 64, 0 | -0.33 | -0.59 | +1.63 | -0.02 | -0.58 | +3.84 |
| 32, 0, 64, 0 | -0.39 | -0.69 | +1.70 | -0.10 | -0.75 | +3.60 |
| 32, 1, 48, 0 | -0.33 | -0.39 | +0.53 | -0.16 | -0.53 | +2.33 |
| **32, 1, 48, 1** | -0.30 | -0.49 | +1.14 | -0.10 | -0.73 | +2.79 |

The aging rates decide the result. The sample size matters little, and the recency bit is within otter's own variation
between runs. The parameters were tuned on the generators that also give the final figures, at 64,000 entries; no
recorded production trace was used.

Aging needs misses, so a store that never evicts counts every entry that was ever read as hot.

## Pauses

- Evictions free cells of arbitrary classes, so freeing one page can take thousands. A reserve of free pages (1/128 of
  the limit, at most 2 MiB) is repaid with two evictions per later Put.
- Consecutive 1 MiB Puts exhausted the reserve and took up to 16-18 ms each. They now give up after 4,096 evictions and
  moves, and keep what they freed: 3.8-5.7 ms at worst, with 28-52% of such Puts stored.
- Selecting 16 victims at once and prefetching the next free cell did not change the varied overwrites (1,140 and
  1,148 ns), which are dominated by the lookup's two misses. They target runs of evictions, where their gain was not measured by itself.
- `Drop` unlinks the table, and each later allocation frees two of its buckets.
