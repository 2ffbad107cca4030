package cache

import (
	"slices"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// maxServingReplayCount bounds the log records that a node replays for a snapshot while it serves other
// partitions, if another owner can donate instead. Those partitions share the subscription, so their proofs wait for the replay.
const maxServingReplayCount = 10_000

// diskHost implements persist.Host and persist.Loader.
type diskHost struct{ *Node }

func (n *Node) newSnapshotWriter() *persist.Writer {
	return persist.NewWriter(n.env, diskHost{n}, persist.Options{
		FS: n.options.FS, Directory: snapshot.GetDirectory(n.options.FS, n.options.DataDirectory),
		Store: n.store, PartitionCount: n.options.PartitionCount, MaxChangeBytes: n.options.Memory.PeerBytes, Logger: n.options.Logger,
		Rounds: n.metrics.snapshotRounds, WriteErrors: n.metrics.snapshotWriteErrors, LoadErrors: n.metrics.snapshotLoadErrors,
	})
}

func (n diskHost) GetPartition(id keyspace.Partition) persist.Partition {
	p := &n.partitions[id]
	return persist.Partition{
		IsFollowed: p.GetState() != coverage.StateUnfollowed, IsVisible: p.GetState() == coverage.StateVisible, IsWarm: p.IsWarm,
		IsReceiving: n.isWarming(p) && n.pacing.Receive.GetActiveRate() > 0,
		Epoch:       p.Epoch, CompleteThrough: n.makeOffset(p.GetCompleteThrough()),
	}
}

func (n diskHost) CountFollowedPartitions() int {
	return len(n.partitions) - n.countPartitions(coverage.StateUnfollowed)
}

func (n diskHost) EncodeFilter(id keyspace.Partition) []byte { return n.filters.EncodeFilter(id) }

func (n diskHost) GetLogRetention() time.Duration { return n.log.GetRetention() }

func (n diskHost) IsLoading(id keyspace.Partition) bool {
	return n.partitions[id].GetState() == coverage.StateLoading
}

func (n diskHost) BeginLoad(id keyspace.Partition, header snapshot.Header, through keyspace.Index, filter []byte) error {
	p := &n.partitions[id]
	if header.Offset.LogID != n.log.GetID() || through < n.log.GetTrimPoint() || through > p.Start {
		if !n.hasSnapshotGap {
			n.hasSnapshotGap = true
			n.metrics.logGaps.Inc()
			n.options.Logger.Warn("ignoring snapshots whose offset is not in the log",
				"offset", keyspace.Offset{LogID: header.Offset.LogID, Index: through}, "trim_point", n.log.GetTrimPoint(), "head", n.makeOffset(n.log.GetHead()))
		}
		return persist.ErrSkipped
	}
	if p.RestoresWhileServing && p.Start-through > maxServingReplayCount && n.hasOtherLiveOwner(id) {
		return persist.ErrSkipped
	}
	p.Start, p.RestoreThrough = header.Offset.Index, p.Start
	// Replay adds to the filter every key that it predates.
	return n.filters.InstallPart(id, filter, n.newHidingFences(p).GetHashes())
}

// newHidingFences admits nothing through the floor, so install hides the entries.
func (n *Node) newHidingFences(p *coverage.Partition) *fence.Set {
	return fence.NewSet(p.GetFloor()+1, p.Epoch)
}

func (n diskHost) LoadEntries(id keyspace.Partition, entries []byte, through keyspace.Index, isChange bool) error {
	p := &n.partitions[id]
	template := fill.Observation{WrittenAt: through, AsOf: p.Start, ValidAt: clock.Never, IsReplayed: true}
	if err := n.installEntries(p, entries, isChange, template, n.newHidingFences(p)); err != nil {
		return err
	}
	p.Start = through
	return nil
}

func (n diskHost) CompleteLoad(id keyspace.Partition) {
	p := &n.partitions[id]
	p.IsWarm = true
	n.fills.RecordRestored(p.ID)
}

// servesAnyPartition reports whether the node owns a visible partition.
func (n *Node) servesAnyPartition() bool {
	for index := range n.partitions {
		if n.partitions[index].GetState() == coverage.StateVisible && n.membership.region.Owners[index] == n.membership.self {
			return true
		}
	}
	return false
}

// isAwaitingRestore reports whether a restore keeps the node from being ready.
func (n *Node) isAwaitingRestore() bool {
	for index := range n.partitions {
		if p := &n.partitions[index]; p.IsRestoring() && !p.RestoresWhileServing {
			return true
		}
	}
	return false
}

func (n *Node) hasOtherLiveOwner(id keyspace.Partition) bool {
	current := n.GetPlacement()
	return slices.ContainsFunc(current.Regions, func(region placement.Region) bool {
		return n.getOwner(&region, id) != nil && current.Nodes[region.Owners[id]].IsAlive
	})
}

// startReplay subscribes the loaded partitions from their snapshots' offsets.
func (n *Node) startReplay() {
	// Partitions that were gained during the load keep their position.
	for index := range n.partitions {
		if p := &n.partitions[index]; p.IsSubscribed() {
			p.Start = p.GetApplied()
		}
	}
	n.log.ResetThrough()
	for index := range n.partitions {
		if p := &n.partitions[index]; p.GetState() == coverage.StateLoading {
			p.SetState(coverage.StateReplaying)
			p.RestoreThrough, p.HiddenUntil = p.Floor, p.Floor
		}
	}
	n.subscribe()
	n.updateReadiness()
	n.snapshots.Start()
}
