# Placement: a stored assignment that moves by quota

## Problem

Each region needs an owner for every partition. Ownership is never a safety matter, but every needless move replaces a warm
node with an empty one, and the main job is a whole region restarting empty under its old names.

## Options

| Option | Status | Reason |
| --- | --- | --- |
| Rendezvous or ring hashing, recomputed from the live nodes | Not built | At 41 partitions per node, random assignment has a standard deviation of about 6.4 partitions (16%), by arithmetic. It also has no state in which to record a move in progress. |
| A stored assignment, adjusted towards quotas | Chosen | Balanced within one partition, and a move is a visible step: successor, warm report, owner. |

The first assignment deals the partitions round-robin in an order hashed from the region's name. With 100 nodes per region
and 4,096 partitions, every node's 41 partitions have at least 25 different owners in another region
(`TestRegionsAreShuffledDifferently`).

Afterwards the quota is partitions / nodes, and the remainder goes to the nodes that already have most. A fifth node joining
256 partitions moves 51, and a node leaving four moves 64: the minimum in both cases. A node warms at most
max(16, partitions / 32) at a time. The partitions of a node whose grace has ended change owner at once, because no warm
owner remains to protect.

## Mass failure: a wrong first rule

"More than a third of the nodes are dead" alone never ends if the dead nodes are replaced under new names. The first fix counted
every live node against the number of owners. `TestNewNamesReplaceFailedRegion` failed with 16 of 64 partitions per replacement: the four replacements
became owners, the owner count rose from 4 to 8, and the region was in mass failure again, permanently.

The rule now has two parts. No move starts while more than a third of the owners are dead. The grace runs only while the live
nodes, those that own nothing included, are at least two thirds of the owners. So replacements take over everything when the
grace ends.

The grace restarts when a mass failure ends. Otherwise a region that was down for longer than the grace would strip its last
nodes of their partitions as soon as two thirds were back.

Consequence: in a region of two nodes, one dead node is a mass failure. It keeps its partitions until it or a replacement
joins, and the other regions answer for it meanwhile.

## Leader changes

The map stores neither heartbeat times nor `IsLeaving`. A new controller, or one whose process was paused, therefore listens
for one heartbeat timeout (1.5 s) before it marks nodes dead or plans moves. Planning earlier would cancel the moves of a leaving
node that has not reported yet.

## Cost

`go test ./internal/placement -run - -bench .`, 999 nodes in 3 regions, 4,096 partitions, one core of a shared AMD EPYC machine, one run:

| Work | Result |
| --- | --- |
| One steady second (3,996 heartbeats, 20 ticks), harness included | 0.5 ms |
| Planning 300 leaving nodes and building the map | 5.4 ms |
| Encoded map, with empty addresses | 76 kB |

Sending that map to 999 nodes is 76 MB, so the least interval between maps is 1 ms per node, and at least 200 ms. Sending
differences instead would be the next step at that size; it is not built.
