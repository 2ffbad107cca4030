package cache

import (
	"time"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/keyspace"
)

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
		IsFollowed: p.state != stateUnfollowed, IsVisible: p.state == stateVisible, IsWarm: p.isWarm,
		IsReceiving: n.isWarming(p) && n.pacing.Receive.GetActiveRate() > 0,
		Epoch:       p.epoch, CompleteThrough: n.makeOffset(n.getCompleteThrough(p)),
	}
}

func (n diskHost) CountFollowedPartitions() int {
	return len(n.partitions) - n.countPartitions(stateUnfollowed)
}

func (n diskHost) EncodeFilter(id keyspace.Partition) []byte { return n.filters.EncodeFilter(id) }

func (n diskHost) GetLogRetention() time.Duration { return n.log.GetRetention() }

func (n diskHost) IsLoading(id keyspace.Partition) bool {
	return n.partitions[id].state == stateLoading
}

func (n diskHost) BeginLoad(id keyspace.Partition, header snapshot.Header, through keyspace.Index, filter []byte) error {
	p := &n.partitions[id]
	if header.Offset.LogID != n.log.GetID() || through < n.log.GetTrimPoint() || through > p.start {
		if !n.hasSnapshotGap {
			n.hasSnapshotGap = true
			n.metrics.logGaps.Inc()
			n.options.Logger.Warn("ignoring snapshots whose offset is not in the log",
				"offset", keyspace.Offset{LogID: header.Offset.LogID, Index: through}, "trim_point", n.log.GetTrimPoint(), "head", n.makeOffset(n.log.GetHead()))
		}
		return persist.ErrSkipped
	}
	p.start, p.restoreThrough = header.Offset.Index, p.start
	// Replay adds to the filter every key that it predates.
	return n.filters.InstallPart(id, filter, n.newHidingFences(p).GetHashes())
}

// newHidingFences admits nothing through the floor, so install hides the entries.
func (n *Node) newHidingFences(p *partition) *fence.Set {
	return fence.NewSet(n.getFloor(p)+1, p.epoch)
}

func (n diskHost) LoadEntries(id keyspace.Partition, entries []byte, through keyspace.Index) error {
	p := &n.partitions[id]
	template := observation{writtenAt: p.start, asOf: p.start, validAt: clock.Never, isReplayed: true}
	if err := n.installEntries(p, entries, 0, template, n.newHidingFences(p)); err != nil {
		return err
	}
	p.start = through
	return nil
}

func (n diskHost) CompleteLoad(id keyspace.Partition) {
	p := &n.partitions[id]
	p.isWarm = true
	p.refill = refill{}
}

// startReplay subscribes the loaded partitions from their snapshots' offsets.
func (n *Node) startReplay() {
	// Partitions that were gained during the load keep their position.
	for index := range n.partitions {
		if p := &n.partitions[index]; p.isSubscribed() {
			p.start = n.getApplied(p)
		}
	}
	n.log.ResetThrough()
	for index := range n.partitions {
		if p := &n.partitions[index]; p.state == stateLoading {
			p.state, p.restoreThrough, p.hiddenUntil = stateReplaying, p.floor, p.floor
		}
	}
	n.subscribe()
	n.updateReadiness()
	n.snapshots.Start()
}
