# The executable's share of a node's memory

`cache.memory` bounds resident memory, which includes the mapped executable. One executable holds every role, so each feature of the origin or the
verifier took memory from the store. The reserve rose six times, from 20 to 34 MiB. At the minimum of 60 MiB the store had 4.75 MiB left, so the next
rise would have broken a documented setting.

The wrong guess was that a node needs all of those pages. Package initialization touches every package, and a page fault maps a whole folio of the page cache.

Resident file pages of a node after 50,000 reads and a metrics request; Linux 7.3, ext4, an executable of 31.6 MiB fresh from the linker; single runs:

| Option | MiB |
| --- | --- |
| Before | 32.1 |
| `MADV_DONTNEED` on the read-only segments after initialization | 26.9 |
| The same with `MADV_NOHUGEPAGE` | 24.8, or 17.4 for a copy of the file, whose folios are smaller |
| `MADV_DONTNEED`, and the segments split into mappings of 128 KiB (kept) | 17.5 |

Deriving the reserve from the executable's size was not built: it removes the constant, but the store still shrinks until a node cannot start.
An executable with only the servers saves 3 MiB. `MADV_PAGEOUT` skips pages that another process maps.

The reserve stays at 34 MiB. It covers the moment before the release, rarely used code, and a heap that exceeds its soft limit.
The test now reads the resident pages of a running node and gateway, instead of the ELF segments.
