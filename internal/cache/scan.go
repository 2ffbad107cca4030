package cache

import (
	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

func (w *warmer) ListPartitions() (followed []keyspace.Partition, isReady bool) {
	for index := range w.partitions.byID {
		if p := &w.partitions.byID[index]; p.GetState() == coverage.StateVisible {
			followed = append(followed, p.ID)
		} else if w.membership.region != nil && w.membership.isAssigned(index) {
			return nil, false // It is being restored, or after a gap the next head makes the node follow it again.
		}
	}
	return followed, w.checkReady() == nil && w.membership.hasMapOf(w.log.GetID())
}

func (w *warmer) InstallRows(partition keyspace.Partition, entries []byte, evidence wire.Evidence, fences *fence.Set) error {
	return w.partitions.installEntries(&w.partitions.byID[partition], entries, false, makeChunkTemplate(evidence), fences)
}

func (w *warmer) StartCopy(partition keyspace.Partition) bool {
	p := &w.partitions.byID[partition]
	if w.partitions.isWarming(p) {
		return false
	}
	w.partitions.startTransfer(p)
	return true
}

func (w *warmer) HandleComplete(partition keyspace.Partition) { w.fills.RecordRestored(partition) }

func (w *warmer) CountEvictions() uint64 {
	stats := w.partitions.store.GetStats()
	return uint64(stats.EvictionCount + stats.RejectionCount)
}
