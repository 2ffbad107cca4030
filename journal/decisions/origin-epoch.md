# The origin's epoch

## The problem

The log dropped duplicate records by index, and the origin took a committed index for the commit of its own record. A model reviewer of the design
sent a second publisher's conflicting record 1 and a record 2, and was told that index 2 was committed. A copied origin directory, or a paused origin
whose directory was moved, could thus acknowledge two different writes at one index. With the check of commits removed, `TestSecondOriginSeeds` fails.

## The design

Each run of an origin reads the log's state, claims the next epoch by compare-and-swap, saves that epoch in its store, and only then publishes.

| What | Rule |
| --- | --- |
| Records | The command carries its epoch, and `Apply` rejects any other. The leader also screens them, to save disk space. |
| Commits | A `PublishState` names the holder. It counts only for that run. A later holder ends the process. |
| The store | It may start only if the record at the head is of an epoch that it has saved, or of an earlier one. |
| Progress | A reply carries its epoch, and a new epoch voids pending ones. Version floors take effect once their index is applied. |
| Evidence | `as_of` stops at the sequenced index, in scans too. The age starts at the last confirmation of the epoch. |
| Permits | After 2 s without a confirmation, the origin reads no row and admits no session. |

### Which store may start

Comparing indexes is not enough: a superseded origin has its own record 101 in its outbox, and the log has another.

- **Only the last holder's store may claim.** Not built. A crash between the claim and its save needs a list of pending claims on disk, and an intact
  copy is refused after any restart of the original, although no record has followed.
- **Compare digests of the records.** Not built. The store would need a running digest at its trim point, and every record would be hashed twice.
- **The epoch of the head's record,** as Raft compares terms. A store saves an epoch only after it has matched the log, so it has every record of earlier
  epochs, and within its own epoch its records are a prefix of the holder's. One number on each side suffices. The claim also bounds the head, because
  a holder can publish between the check and the claim.

Unpublished records of a store that passes are published in the new epoch. They were never acknowledged, so their outcome was unknown.

### Two origins under a supervisor

On an idle log both stores stay valid, so each restart would displace the other forever. A no-op record at each activation would end that, but would
shift versions and invalidate every backup at each restart. Instead the leader ignores a claim while the holder's connection is open and was heard within 2 s.
A copy that starts by mistake then waits, and does not stop the real origin. The first record makes the loser's directory invalid.

### An origin that does not know that it is superseded

It is cut off from the log, and a node that is cut off too accepts its rows by their age. A lease would make every successor wait, clean restarts included.
Counting the age from the last confirmation needs no wait, and admission servers of 774188c already add to that field.

### The upgrade

A claim could have been a placement command of epoch 0, which 774188c ignores. But such a replica would lose the epoch at its next trim, and accept any
publisher as a leader. So a claim is a new command, which the leader proposes only once every replica has shown wire version 4. Until then the origin runs in epoch 0,
unfenced, and it claims without a restart. Before a replica stores its first claim, it writes checkpoint format 2: 774188c would otherwise take the entry for a torn tail.

## What failed

The seeds with a second origin sum the audits of both stores. They exceeded the budget three times.

1. **Wrong guess:** the leader's wait for the holder, then 1 s, was too short. It was, by arithmetic, but 2 s left the failures.
2. The sum included reads that the unconfirmed origin then refused.
3. A scan of the cut-off origin went on with borrowed permits (1 seed of 100). It now takes none.

One more seed showed lost writes, which were the harness's: its model of `TRUNCATE` hides records by index, also those that the winner committed there.
It now truncates nothing once a copy exists. After that, 100 seeds passed. Each of 22 rules has a mutant in `epoch.toml`.

The first version read the state by ReadIndex and then claimed, which took two round trips. The simulated rolling restart then left 2 of 34,956 writes unknown:
they were held through the origin's restart and the leader's handover, and ran out of time. The leader now also replies at once, from its applied state.
That is enough for a claim, whose compare-and-swap proves the state current.

## Costs

| Cost | Before | After | Method |
| --- | --- | --- | --- |
| Start of an origin until it is ready | 61-63 ms | 62-63 ms; 122-124 ms without the provisional reply | Virtual time, 60 ms between regions, 3 starts each |
| The same after a loss of power, with connections left open | No wait | Until 2 s after the last message | By the rule |
| Origin reads, without and with the cap on `as_of` | 6,751 | 6,742 | 20 seeds without faults, 50 writes/s, plain invalidations |

A fill's age is higher by up to 100 ms and a round trip. Each replica answers ten more head queries a second. Misses are now refused after 2 s without a
quorum of the log, as hits were already. Behind an admission server of 774188c, a miss waits for the commits before it, up to a round trip.

## What an independent test found

| Finding | Fix |
| --- | --- |
| If the leader saw the holder's connection close while it ran on, cut off, the successor granted all 1,200 permits while the holder still read. | A successor at another address grants no share for 2 s. The leader cannot keep that time, since followers confirm the holder too. At the same address the wait would cost each crash 2 s of misses. |
| A successor that restarted within those 2 s followed its own address, and did not wait. | The store keeps the obligation, in the batch that saves the epoch, until the wait has ended. A run also waits if the holder never saved its epoch. An ordinary restart has no further sync or wait. |
| On real PostgreSQL, a cut-off origin and its successor ended each other's sessions without end: 312 terminated backends in 18 s, with unknown writes and a gap. | An origin opens a session only under a confirmed epoch. |
| The audit omitted the reads that an unconfirmed origin refuses, also those after a pause of the only origin. It is defined to count every decoded read. | It counts them again. The simulation omits them where it sums two origins' audits, since they reach no store. |

## Not covered

A successor that takes over a DNS name from a running origin follows its own address, and does not wait.
[Origin replicas](origin-replicas.md#the-election) later replaced the address with the directory's lock.
