# Separate machines

Loopback cannot lose an unsynced write, drop a packet or give two processes different wall clocks. These runs did. No promise was
violated in eleven runs (about 85M key reads). They found five faults, all fixed; each cost availability.

## Set-up

Fifteen one-core VMs (AMD EPYC) in three sites: r0-r1 30 ms, r0-r2 60 ms, r1-r2 80 ms. r0 has the origin and two admission servers;
each site has a log replica and three cache nodes. A sixteenth VM with four cores runs the clients of all regions. It has no added
delay, and stays connected to both sides of most partitions, so it would see a stale answer from either. Traffic goes through
tunnels that use the VMs' cores, and processors may differ by a factor of 2, so the figures say nothing about capacity.

Every run has a new fleet, set up as in `docs/operate/deployment.md` with 300,000 items and an origin budget of 1,200/s:

```
lodestar verify-fleet --nodes ... --origin-http-addr ... --items 300000 --duration ... --read-rate 45000 --write-rate 1125 \
  --resp-rate 600 --churn-read-rate 600 --churn-write-rate 60 --large-key-share 0.01 --max-retries 2 --region-rtt 60ms
```

| Run | Commit | Seconds | Fresh | Writes acknowledged | Peak origin reads | Greatest staleness |
| --- | --- | --- | --- | --- | --- | --- |
| No fault | 0ecd176 | 20 | 100% | 100% | 2 | 0.05 s |
| Power | 0ecd176 | 210 | 92.80% | 85.44% | 104 | 1.78 s |
| Power | 45a6b93 | 210 | 92.79% | 85.60% | 1,184 | 1.81 s |
| Clocks | 0ecd176 | 130 | 93.74% | 93.84% | 1,200 | 1.73 s |
| Clocks | ddffa41 | 130 | 96.49% | 93.80% | 1,121 | 1.70 s |
| Clocks | 45a6b93 | 130 | 96.58% | 93.83% | 859 | 1.77 s |
| Partitions | ddffa41 | 215 | 93.61% | 70.50% | 10 | 1.79 s |
| Partitions | a0250ac with fixes 2 and 3 | 215 | 93.65% | 74.42% | 17 | 1.80 s |
| Loss and disks | ddffa41 | 215 | 99.9992% | 92.47% | 71 | 1.59 s |
| Loss and disks | a0250ac with fixes 2 and 3 | 215 | 99.9959% | 99.06% | 35 | 1.49 s |
| Random | ddffa41 | 200 | 85.78% | 90.67% | 1,200 | 1.75 s |

The shares include deliberate total outages. A repeated run has the same schedule, load and seed. The random run was not repeated
after fixes 2 and 3. It preloads 30% of the items and uses `--seed 2 --large-key-share 0.2`, so that the budget is saturated through
39 faults: power loss, pauses, wiped disks, one-way cuts between admission and the origin, and restarts of the origin with its clock
moved by an hour.

## What clients saw

Figures are a region's share in one second, by completion time. Power loss drops unsynced writes.

| Fault | Reads | Writes |
| --- | --- | --- |
| Origin loses power | At least 99.96% fresh | Resume within 1 s of the restart |
| All log replicas lose power, alone or with the origin | Refused after 1.8 s; over 99.8% within 2 s of the restart | Resume within 2 s |
| Log leader loses power | 100% | 100% |
| A region's cache nodes restart empty (r1 with resets, r2 after silence; each twice) | 100% in three; 99.06% in one (fault 5). Local again within 3 s | Those in flight are unknown |
| Site r0 loses power | At least 99.91% | Stop |
| Every machine loses power | 100% within 4 s of the restart | Resume within 2 s |
| r1 or r2 cut off, two-way or one-way | At least 99.91% | Up to 30% lost for 2 s |
| r0 cut off, two-way or either way | At least 99.96% | Stop |
| All three sites cut apart | Refused after 1.8 s; 100% within 2 s of the heal | Stop |
| A region's cache nodes cut off for 6 s | 100% during the cut; 100% and 92.47% in the second of the heal (not explained) | Up to 30% lost for 2 s |
| 1% loss on every machine | 100% | 100% |
| 5% loss on every machine | At least 99.39%; local falls as low as 37% | 100% |
| 20% loss on r1's paths | At least 99.99% | At least 98% |
| 20 IOPS (syncs of about 450 ms) on the leader, all replicas or a region's cache nodes | 100% | At least 97.7% |
| Clocks an hour off on the origin, admission and cache machines | No effect | No effect |

## What broke

1. **A log replica compared its wall clock with the leader's** (fixed in fff1c65). Reading the code suggested it. A follower that
   was ahead trimmed each record within a second: 57 gaps, and a restart of all cache nodes lost their snapshots, which left 93.5%
   fresh for the remaining 49 s with the budget spent. Entries now age on the replica's monotonic clock: no gap, and 99.999%.
   A replicated log clock was rejected, because a leader that is ahead would move it for everyone. What remains: after a forward
   step and a restart, that replica trims the records from before the step.
2. **The origin's outbox trim had its own sync** (fixed in ecf2c79). At 20 IOPS it preceded every commit, so each write took over
   the 1 s timeout: 0% were acknowledged, although about 900 a second were applied. Now a trim skips its sync during a commit: 87% to 100%.
   The first attempt skipped it whenever a later write existed. An existing test showed that the trim point then never becomes durable if the log stops.
3. **A cut between the origin and the log leader alone stopped all writes** for its 10 s (fixed in 1ae743e). The leader now hands
   over to a replica that the origin reaches: one second at 74%. Forwarding publishes through followers would need a second path
   for rejections and backpressure, and was not tried.
4. **A cut between r0 and r1 alone failed r1's writes**, a third of all (fixed in 1e1480f and 1d2abae). Its nodes followed r2's replica and stayed
   ready, so the client did not move. A node now refuses writes after 500 ms of silence from the origin, and the client resends those through another region.
5. **Fixed as `overload.md` describes: one cold restart of r2 made 1,184 origin reads in a second**, with two regions warm. The suspected cause is that a fill
   treats a peer whose link is starting or stalled as a miss. A restart of all cache nodes with their snapshots shows a similar burst.

One further power run was abandoned after 25 s, because the start script had not started the admission servers.

## Repeat with mutual TLS, at de8022a

The same machines and load, set up by `deploy/scale/prepare.sh` with a budget of 900/s, for one run of 210 s. It had, in turn: power loss of the origin, power loss of
all log replicas, a cut between r0 and r1, a cut around r2's cache nodes, 5% loss in r1, 20 IOPS on all replicas, r0's clocks an hour ahead and r2's an hour behind, an empty
restart of r2, and power loss of every machine. No promise was violated in 9.5M reads; the greatest staleness was 1.79 s.

- The cut between r0 and r1 cost 15% of one second's writes, and under 1% of the next (fault 4).
- The origin's peak was 128 reads in a second, through both the empty restart and the restart of everything (fault 5).
- The second of the heal around r2's nodes was 98.5% fresh, against 92.5% before. [stalls.md](stalls.md#the-second-after-a-heal) has the probable cause.
- In the second in which the slow disks recovered, 33% of writes were acknowledged. That was not investigated.

## The budget across origin restarts

An audit counts from its process's wall-clock reading. After a backward step, `since_ms` hid the new process's reads, and two
processes' reads could overlap; a forward step would separate reads that were adjacent. Judging each process alone would miss the
case that matters, a burst on both sides of a restart. So the audit reports its current time, and `checker.AuditCollector` shifts
each process by one constant, taken from its quickest fetch.
