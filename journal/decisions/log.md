# The log: one group, storage, elections and rejoin

Figures come from `go test -run '^$' -bench . -benchtime 1x ./internal/changelog`: three replicas in one process, on loopback
sockets and real files, 60 ms apart. The machine was a shared 32-core AMD EPYC with a load average of 10 to 140, so differences
under about 30% are noise. Figures marked "virtual" come from the tests on virtual time.

## One Raft group

The log must take 150k records/s and give every node a linearizable head ten times a second. With several groups a head is a
vector, the origin needs a sequence per group, and each group elects separately. One group makes an offset one number. It is
enough if it has headroom (135 consumers on the leader, 5 s per row):

| Offered records/s | Commit p50 / p99 | Head p50 / p99 |
| --- | --- | --- |
| 150k, 3 runs | 63 / 67-72 ms | 65 / 69-72 ms |
| 300k, 1 run | 63 / 71 ms | 65 ms / not measured |
| 600k, 3 runs | 65-66 / 77-82 ms | 66 / 76-79 ms |
| 1.5M, 1 run | saturates at 1.02M/s | 79 / 132 ms |

1.02M/s is about 130 MB/s, which matches the network emulator's window of 4 MiB per 30 ms. The replica's own limit was not
reached; its 16 MiB in flight per follower would allow about twice that. Several groups were not built.

## Storage

The log is appended, read in long runs and trimmed at the front, so it is flat segment files with an index in memory (48 bytes
per Raft entry, not per record). Pebble was not tried here: earlier experiments put it at 0.87M records/s, and its compactions
buy nothing for this pattern. `vfs.File` cannot truncate, so a conflicting entry is replaced by appending, each start opens a new
segment, and a segment's header says where the valid part of its predecessor ends. That separates a torn tail from corruption.

- **Raft is told that entries are stored before they are durable**, and only votes and acknowledgements wait for fsync. Used as
  documented, `AsyncStorageWrites` applies only locally durable entries, so one slow disk would delay that replica's heads. With
  1.5 s per fsync on all three disks the oldest proof stays within 230 ms (virtual).
- **Raft reads its storage synchronously**, but a turn must not block. `Entries` returns nothing while a block loads, which
  v3.7.0 treats as nothing to send. This is outside the interface's contract: check it on an upgrade. `ErrCompacted` would have
  made Raft ask for a snapshot.
- **A snapshot is taken at the trim point**, not at the head, so a rejoined replica has the full history and consumers that fail
  over to it meet no gap. The cost is a longer rejoin: 12.6 s for 13M records (1.7 GB, again the emulator's window), against 0.7 s
  for a restart with an intact disk in the page cache.
- **Replay.** Each entry is parsed once into a directory of slots, and each subscription tests that against a bitmap. Blocks read
  from disk are shared. Of 13M records in the page cache, a quarter of the partitions takes 0.5-1.0 s, 31 of 4,096 partitions
  0.3-0.6 s, and 135 such consumers at once 5.7-7.6 s. Another consumer's head p99 on that follower was 163-186 ms, where two round
  trips are 120 ms.
- **Wrong guess:** separate slot and offset arrays with a 16 KiB table per subscription (commit "Test each rule that guards against
  an old log disk") should have scanned faster. Alternating with the bitmap, the 135 consumers took 9.6, 7.3 and 9.8 s against 6.7,
  5.7 and 7.6 s: no gain, so it was reverted. Its profile split evenly between the scan and copying scattered records, all on the loop. Going further
  needs filtering off the loop, or sealed segments sorted by partition.

## Elections

Only the leader's Raft node is ticked. A follower forgets its leader after 250 ms of silence, or at once when the leader's
connection closes, and campaigns 50 ms later plus 150 ms per better rank. Timers count ticks, so a process that was paused reads
its sockets before it suspects anyone, and pre-votes make a wrong suspicion harmless. Entries use a second connection, so
heartbeats never queue behind a catch-up.

The measure is the age of the oldest proof at a survivor, which must stay under 1.9 s. It includes the query interval and latency.

| Fault | Sockets, 60 ms, 3 runs | Virtual, 80 ms, worst of 10 |
| --- | --- | --- |
| None | 230-231 ms | |
| Leader killed | 481-492 ms | 649 ms |
| Leader paused | 735-748 ms | 900 ms |
| Paused, and the next rank has the shorter log | | 1,145 ms (1,245 ms with pre-votes every 200 ms instead of 100 ms) |
| Leader can send but not receive | | 1,125 ms (1,625 ms before such a leader stopped sending) |

## Rejoin (I8)

Withholding votes is not enough. A deposed leader plus one replica with an old disk is a quorum for appends and for ReadIndex, so a
restarted replica sends no Raft message at all until it is verified. Hearing from every replica is not enough either: the old disk
and the replica that missed a record could still elect each other. So verification yields a term and a log position, and the
replica votes only for a log that reaches that position. The price: with one of three replicas down, a second one that restarts
waits for the first.

Heartbeats carry the last position that the follower acknowledged. A follower that lacks it takes a new member ID and keeps its
log. The leader removes the old member, adds a learner and promotes it; until then the two other replicas are both needed. Two
disks lost within one rejoin need a new log.

The random fault test found three defects, each once or twice in 1,200 to 3,000 seeds, and each now has a direct test:

1. A learner had the longest log after the leader lost unsynced entries. The voters waited to reach its position, and it could not
   campaign. Learners' positions no longer count.
2. After a trim, the first segment began with replaced entries, which recovery took for corruption.
3. Duplicates were dropped only at apply, so resends filled 3.4 MB of a 4 MiB limit and trimmed live records. The leader now screens them.

After these fixes 1,500 seeds passed, half of them with delayed duplicates of Raft messages (`-run RandomFaults -seeds 750`).
Of twelve safety rules that were removed one at a time, three failed no test (the vote check, the term floor, and storing the
commit index after a membership change). Random faults rarely produce those schedules, so they got direct tests too.
