package cache

import (
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

// maxServingReplayCount bounds the log records that a node replays for a snapshot while it serves other
// partitions, if another owner can donate instead. Those partitions share the subscription, so their proofs wait for the replay.
const maxServingReplayCount = 10_000

// restorer decides which snapshots are loaded, and what they record. It implements persist.Host and persist.Loader.
type restorer struct {
	*services
	membership *membership
	partitions *partitionSet
	fills      *fill.Manager
	warmer     *warmer
	// hasSnapshotGap is set once a snapshot outside the log has been counted as a gap.
	hasSnapshotGap bool
}

func (o *Options) getSnapshotDirectory() string { return snapshot.GetDirectory(o.FS, o.DataDirectory) }

func (r *restorer) newSnapshotWriter() *persist.Writer {
	return persist.NewWriter(r.env, r, persist.Options{
		FS: r.options.FS, Directory: r.options.getSnapshotDirectory(), Store: r.partitions.store, Workers: r.partitions.pool,
		PartitionCount: r.options.PartitionCount, MaxChangeBytes: r.options.Memory.PeerBytes, Logger: r.options.Logger,
		Rounds: r.metrics.snapshotRounds, WriteErrors: r.metrics.snapshotWriteErrors, LoadErrors: r.metrics.snapshotLoadErrors,
	})
}

func (r *restorer) GetPartition(id keyspace.Partition) persist.Partition {
	p := &r.partitions.byID[id]
	return persist.Partition{
		IsFollowed: p.GetState() != coverage.StateUnfollowed, IsVisible: p.GetState() == coverage.StateVisible, IsWarm: p.IsWarm,
		IsReceiving: r.partitions.isWarming(p) && r.warmer.pacing.Receive.GetActiveRate() > 0,
		Epoch:       p.Epoch, CompleteThrough: r.makeOffset(p.GetCompleteThrough()),
	}
}

func (r *restorer) CountFollowedPartitions() int {
	return len(r.partitions.byID) - r.partitions.countPartitions(coverage.StateUnfollowed)
}

func (r *restorer) EncodeFilter(id keyspace.Partition) []byte {
	return r.partitions.filters.EncodeFilter(id)
}

func (r *restorer) GetLogRetention() time.Duration { return r.log.GetRetention() }

func (r *restorer) IsLoading(id keyspace.Partition) bool {
	return r.partitions.byID[id].GetState() == coverage.StateLoading
}

func (r *restorer) BeginLoad(id keyspace.Partition, header snapshot.Header, through keyspace.Index, filter []byte) error {
	p := &r.partitions.byID[id]
	if header.Offset.LogID != r.log.GetID() || through < r.log.GetTrimPoint() || through > p.Start {
		if !r.hasSnapshotGap {
			r.hasSnapshotGap = true
			r.metrics.logGaps.Inc()
			r.options.Logger.Warn("ignoring snapshots whose offset is not in the log",
				"offset", keyspace.Offset{LogID: header.Offset.LogID, Index: through}, "trim_point", r.log.GetTrimPoint(), "head", r.makeOffset(r.log.GetHead()))
		}
		return persist.ErrSkipped
	}
	if p.RestoresWhileServing && p.Start-through > maxServingReplayCount && r.membership.hasOtherLiveOwner(id) {
		return persist.ErrSkipped
	}
	p.Start, p.RestoreThrough = header.Offset.Index, p.Start
	// Replay adds to the filter every key that it predates.
	return r.partitions.filters.InstallPart(id, filter, r.newHidingFences(p).GetHashes())
}

// newHidingFences admits nothing through the floor, so install hides the entries.
func (r *restorer) newHidingFences(p *coverage.Partition) *fence.Set {
	return fence.NewSet(p.GetFloor()+1, p.Epoch)
}

func (r *restorer) LoadEntries(id keyspace.Partition, entries []byte, through keyspace.Index, isChange bool) error {
	p := &r.partitions.byID[id]
	template := fill.Observation{WrittenAt: through, AsOf: p.Start, ValidAt: clock.Never, IsReplayed: true}
	if err := r.partitions.installEntries(p, entries, isChange, template, r.newHidingFences(p)); err != nil {
		return err
	}
	p.Start = through
	return nil
}

func (r *restorer) CompleteLoad(id keyspace.Partition) {
	p := &r.partitions.byID[id]
	p.IsWarm = true
	r.fills.RecordRestored(p.ID)
}

// servesAnyPartition reports whether the node owns a visible partition.
func (r *restorer) servesAnyPartition() bool {
	for index := range r.partitions.byID {
		if r.partitions.byID[index].GetState() == coverage.StateVisible && r.membership.region.Owners[index] == r.membership.self {
			return true
		}
	}
	return false
}

// isAwaitingRestore reports whether a restore keeps the node from being ready.
func (r *restorer) isAwaitingRestore() bool {
	for index := range r.partitions.byID {
		if p := &r.partitions.byID[index]; p.IsRestoring() && !p.RestoresWhileServing {
			return true
		}
	}
	return false
}
