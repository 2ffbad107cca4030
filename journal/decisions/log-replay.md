# Replaying the log

## On the node: the target of 5M records/s is missed

The target leaves 200 ns per record. A node with 15M entries replayed 1.67M records per CPU-second (1.41-1.93; no TLS, 4,096 partitions), and now replays
2.42M (1.94-2.60; TLS, 32 partitions). The two differ in more than the code, so the loop's part was also timed alone, with one change undone per row
(`go test ./internal/cache -run '^$' -bench Bulk -benchtime 1x`; medians of four runs, side by side, which differ by about 10%):

| Variant | ns per record |
| --- | ---: |
| All changes | 335 |
| Without skipping the existence filter | 510 |
| Without a branch-free varint parser (6e13505) | 323 |
| Without prefetching page descriptors (143b826) | 335 |
| Without parsing the next records during a prefetch (143b826) | 325 |
| With versions that fit their cells, so that no entry moves | 313 |

- The filter was a third of the time: a serial cache and TLB miss per record, to set bits that were set. It is now skipped when the record replaces an older *written* version. An
  equal version is not enough, because a fill can arrive before the snapshot's filter does.
- The next three each had a clear line in the profile and gained nothing, so 864ff27 removed them.
- Wrong guess: a first write lengthens the version from one byte to four, which moves the entry and touches new memory. Profiles on the busy machine gave that 40%. On the quiet one it is about 7%, so
  the store keeps its compact versions.

What remains is flat. A bare overwrite in the store takes 214-235 ns on this machine ([store.md](store.md)), which already exceeds the budget, and TLS and the socket add about 80 ns.
Reaching 5M/s would take applying only each key's last record of a long backlog, which needs a large buffer or a compacted log. A node of the reference fleet receives 1/135 of the
records, so 13M of them cost it 40 ms, and that was not built.

A second pass changed the variant with each message of 256 KiB in one process, which resolves about 1%. None of these was kept:

| Variant | Median ns per record, first 15M records | Next 15M |
| --- | ---: | ---: |
| Unchanged | 345 | 325 |
| Prefetch groups of 128 records instead of 32 | 342 | 320 |
| A prefetch stage for page descriptors | 335 | 320 |
| Varints parsed a word at a time | 349 | 329 |
| The observation built field by field | 344 | 324 |
| All four | 328 | 314 |
| Skipping the 27% of records that a later one in the message supersedes (another run; unchanged 342 and 321) | 307 | 287 |

Prefetching is not the limit: it is 22% of the time. The superseded records are the hot ones, whose entries are in the cache, so skipping them saves only 10%, and it would add a case to the rules for fences and held invalidations.

## On the replica

| Backlog of about 13M records, in the page cache | Before | After |
| --- | ---: | ---: |
| One node's share | 0.51 s | 0.46 s |
| All 135 nodes of a region | 4.25 s (4.11-4.40) | 3.53 s (3.49-3.59), for 12.2M records |
| The replica's CPU time for those | 10.3 s | 11.5 s, with TLS |

Each subscriber tested every record's slot. An entry of 128 records or more now has an index by slot group, so a subscriber tests its 31 groups instead. Per record the region's time fell by only 11%.
The CPU time is eight times that of one node, which suggests that subscribers drift further apart than the 64 MiB block cache and read the files several times. That was not confirmed or fixed.

Live delivery cost frames, not records: 135 subscribers at 5 ms are 27,000 socket writes a second. The interval now grows by 150 µs per subscriber, to 20 ms at 135. At 150k records/s the leader
went from 0.97 cores without TLS to 0.72 with it; the index and the interval were not measured apart.
