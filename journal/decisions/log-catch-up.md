# Catching up without swamping the log's leader

## Problem

On 28 machines at 10,500 writes/s, a region was cut off for 20 s. At the heal its replica and all its nodes read their backlogs from
the leader at once. Everything that a machine sends shares one queue, so heartbeats missed the 250 ms timeout. Two elections followed
within 2 s, and all writes failed for 2 s.

The second election was not a handover: the old leader lost the new one after 0.4 s and won the next term. The likely cause is the same
backlog, now read from the new leader. The old leader also had a disk write of 708 ms. Neither was isolated, and the election timers are unchanged.

## Design

The controller of [bulk transfers](bulk-transfer.md) moved to `pacing`. A replica has one rate for followers and one for subscriptions,
because in one round robin a follower would get 1/136 of the bytes and never gain. Both fall when the control links' queue delay exceeds 20 ms.
That is twice the target of bulk transfers, since heads tolerate more than lookups; other values were not tried.

- **Who is paced.** A reader whose next entry is older than 500 ms, until it reaches the head. A subscription is tested only at its start and
  after congestion, so the entries that commit late after an election reach live nodes at once.
- **Raft.** `Entries` already returned nothing while a block loads, and now also while the rate waits. In v3.7.0, `maybeSendAppend` then sends at
  most an empty append, and `slice` returns a short result as it is. `Entries` does not name the follower, but Raft reads applied entries only to replicate.
- **The quorum.** No follower is paced unless the others are a responsive, current quorum and no entry has been uncommitted for 1 s.
- **Idle.** After 250 ms without a write nothing is paced, unless the delay recently exceeded 100 ms. The first version took an election
  for idleness, which would have released every backlog at the worst time.
- **Returning to the nearest replica.** A replica that is catching up answers queries of up to 3 s ago, and any answer used to bring its nodes
  back. With pacing they would have stayed behind for seconds, so the answer must now be about as recent as the source's.

In a model of a send queue of 110 MB/s (`TestCatchUpKeepsTheLeadersQueueShort`), the longest delay is 68 ms, and 280 ms without pacing.

## On separate machines

32 virtual machines joined by userspace tunnels, in regions 30, 60 and 80 ms apart: 8 one-core nodes per region, and four cores for the origin and each
replica. 150,000 writes/s and 30,000 reads/s. The leader loses power at 10 s and starts at 25 s. Region r2 is cut off from 55 s to 75 s, which leaves
about 270 MB, since its own writes stop. Each row is one run. Writes are r0's, in the worst second.

| Replicas' links | Version | Writes, leader's return | Writes, heal | r2 local after | r2's nodes back on its replica after |
| --- | --- | ---: | ---: | ---: | ---: |
| Unlimited | Before † | 78% | 63% | 4 s | 36 s |
| Unlimited | Paced, nodes keep their replica † (25d8a2b) | 95% | 100% | 10 s | never left |
| Unlimited | Paced, nodes spread (ecdfea7) | 92% | 100% | 7 s | 11 s |
| 100 MB/s | Before | 85% | 75% | 8 s | 21 s |
| 100 MB/s | Paced, nodes spread | 66% | 100% | 10 s | 13 s |
| 100 MB/s | Also a later handover (f4496b0) | 74% | 100% | 9 s | 16 s |
| 100 MB/s | Also half the follower's least gain (f004033) | 95% | 100% | 8 s | 17 s |

With pacing, the reads of r0 and r1 were 100.00% fresh in every second. Those of r2 were from 2 s after the heal, apart from one second
at 99.83% in the fifth row: a node that is behind reads from other regions. The first run lost 12% of their reads in the second of the power loss,
and in its heal a follower lost the leader. No run repeated the two elections. With 8 subscribers per replica the tunnels were 30% busy; 135 were not measured.

† The old leader returned with an empty log. The test's installation had copied its checkpoint without a sync, and the power loss emptied it. `host.sh` now syncs.

- **Keeping the replica** avoids sending the backlog between regions twice. But the region then waits for one TCP connection, which carried about
  55 MB/s at 60 ms with Linux's 4 MiB send buffer, and in the first run gained so little that it needed 36 s. Meanwhile all its reads go to the other regions.
- **Spreading** was chosen. The leader answers first and got most nodes, so after an outage each node now draws one of the other replicas and waits up to 1 s for it.
- **The handover** began while up to 16 MiB were still in transit to the returning replica, and stopped writes for 0.44 s. It now waits for prompt
  acknowledgements, and took 0.14 and 0.10 s. It causes the remaining 5%.
- **Wrong guess:** a least rate of 1.5 times the writes plus 8 MiB/s looked safe. The interim leader already sent 60 MB/s, so those 38 MB/s filled
  its link. At 1.25 times plus 4 MiB/s the leadership returns after 23 s instead of 16 s. Subscriptions keep the higher value, because reads wait for them.

## Cost on an idle link

`go run ./bench logreplay replay --repeats 3 --logreplay-records 6500000 --replay-records 4000000`, alternating twice on seven cores of a busy machine. Medians:

| | Before | After |
| --- | --- | --- |
| One node's share | 0.20 and 0.25 s | 0.20 and 0.31 s |
| 135 nodes | 2.32 and 2.63 s | 2.06 and 3.06 s |
| A paused node, resume to local | 1.78 and 2.53 s | 2.00 and 2.81 s |

The first two are within the noise. The paused node resumes at the last write, so its first 250 ms are paced, which matches its loss.
