# A restart keeps the memory

## Problem

A deploy is the commonest restart. Loading snapshots costs about 205 ns per entry on one core ([workers](workers.md)), plus the first touch of every page, so the time grows with the node.
The target is local answers within 1 s, with 9M entries and with 100M.

## Roofline

A process that finds the entries in place must still start, connect, read a head and a map, and replay its downtime: about 0.1 s. It copies 4 bytes per directory element
and about 2.5 bytes per key of the existence filters. Each 2 MiB of the store then costs one page fault of 3 µs, on first use.

## Where the memory lives

Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| A file in `/dev/shm` | Its limit is half of the machine, or 64 MiB in a container, and past it a page fault is SIGBUS. A node that is killed or removed leaves its memory until the reboot, and so would every test. |
| `O_TMPFILE`, linked at a clean exit | A crash frees it, but it can be linked only once, so the second process would leak it again. |
| System V | No mount limits it, but it leaks in the same way, and `IPC_RMID` cannot be undone. |
| A memfd that a child process holds for some minutes | It needs no supervisor, but systemd and containers end that child. Elsewhere it keeps the executable and the volume busy after a stop. |
| A memfd in systemd's file descriptor store (chosen) | It has no path, size limit or setting. A crash or `systemctl stop` frees it. **A node in a container or a shell gains nothing.** |

The node stores the descriptor only as it exits, and removes it from the store as it starts. `localcluster` speaks the same protocol, so tests and benchmarks leave nothing behind.

## What is never served

The state outside the mapping (directories, free lists, offsets, filters, unwritten changes) is appended to the file after the last read and write, and ends in a seal. The next process takes a POSIX
lock and truncates the seal before it changes anything. Memory that is in use or half written thus has no seal, and needs no checksum. The seal holds a random token that the snapshot directory must also hold, so a wipe is still a wipe.

Adoption calls the restorer's `BeginLoad` and `CompleteLoad` with nothing in between, so the log's ID, the trim point, the fence and the wait for a new head are those of a snapshot. Three things differ from one:

- The store still holds the entries of a discarded family, which a scan omits. The version floors travel with it.
- Each install raised the partition's `WrittenAt`, so adoption must set it.
- Without the position in each change file, every deploy would rewrite all snapshots, which a load does not.

Another size or worker count falls back to the snapshots. Inserting from the old memory instead would save only the file reads, and would need both stores at once.

## Huge pages

`shmem_enabled` is `never` by default, so `MADV_HUGEPAGE` does nothing for shared memory. `MADV_COLLAPSE` (Linux 6.1) does not depend on that setting. The store calls it on each 2 MiB as it first uses them, after
touching one page. Single runs of a separate program on 2 GiB, on one core of a busy AMD EPYC virtual machine with Linux 7.3:

| Memory | Independent random load, ns | Unmap, ms | Map and populate again, ms |
| --- | ---: | ---: | ---: |
| Anonymous, huge pages | 28 to 32 | | |
| Shared, small pages | 53 to 66 | 249 | 223 |
| Shared, collapsed (chosen) | 26 to 30 | 0.8 | 2.0 |

Small pages would thus slow every hit, and cost 1.5 s at each end for 100M entries. A kernel that cannot collapse gets anonymous memory.

## A snapshot that can be mapped

The alternative writes the store's pages to a file at the stop, and maps that privately at the start (rejected; 34375936). It would also survive a reboot, and work in a container.

`go test ./internal/cache/store -run '^$' -bench Backing -benchtime 1x -entries 9000000`, three runs on two cores of the busy machine. Reads and overwrites are uniform, in ns per key:

| Memory | Stop, ms | Start, ms | Fill, s | Read | Overwrite |
| --- | --- | --- | --- | --- | --- |
| Anonymous | | | 5.3, 3.9, 4.0 | 206, 189, 203 | 230, 252, 249 |
| Shared and adopted (chosen) | 1.3, 1.4, 1.4 | 0.3, 0.4, 0.4 | 5.0, 3.9, 4.1 | 212, 202, 206 | 237, 244, 269 |
| Mapped snapshot | 1,258, 906, 1,133 | 0.5, 0.3, 0.5 | | 178, 212, 256 | 538, 520, 576 |

**Wrong guess:** reads from the mapped file would be slower at once. They were not, probably because this kernel gives a file that was just written large folios. The cost comes with the writes, each of which copies a small page.
It was rejected for that, and because its stop grows with the store: the copy only moves the time from the start to the stop, and needs the memory twice. It was measured with a warm page cache and without checksums, which a file would need.

## Results

5c183374 on an idle 32-core AMD EPYC machine. [Performance](../../docs/reference/performance.md#a-nodes-restart) has the times of a restart, which are at the roofline.
The snapshot round at SIGTERM stays, because the node cannot know whether a start follows. It appends only changes, and the whole stop takes 0.04 to 0.17 s with or without adoption.

**A node is no slower within the variation of the runs.** 79136ade against 5c183374 with `--keep-memory`, alternating, 9M entries:

| Measurement | Anonymous | Shared |
| --- | --- | --- |
| `bench reads --reads-core-counts 1`, uniform `MGET` of 24, thousands of keys/s, medians of three | 1,382, 1,256, 1,293 | 1,341, 1,205, 1,362 |
| The same with `LS.MGET` | 1,285, 1,243, 1,216 | 1,355, 1,187, 1,299 |
| `bench recovery --recovery-cores 4`, s | 1.98, 1.69, 2.04 | 2.13, 2.17, 1.69 |
| The recipient's CPU time in it, ns per entry | 523, 433, 471 | 501, 500, 437 |

The protocol follows systemd's manual, and was run only against `localcluster`'s implementation of it.
`systemd --user` 252 exited at once on the test machine, which systemd had not booted. Its source gives notifications priority over SIGCHLD, so a message just before the exit is attributed to the unit.

## Independent check

A second supervisor ran recorded clients through restarts with downtime writes, `TRUNCATE`, a trimmed or new log, moved partitions, transfers, two processes on one descriptor and two builds. No answer was wrong, and a build that skips the replay was caught.

**The token was first in the data directory.** `install-export` replaces only the snapshot directory, so a node adopted its memory, ignored the export, and continued change files that no longer existed. The token is now beside the snapshots.
An earlier release that runs in between leaves both token and memory in place. The next adoption is then still right, because it replays from its own offset, but its appends can be unreadable until the snapshot is rewritten.
