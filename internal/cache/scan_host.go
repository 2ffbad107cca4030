package cache

import (
	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/scanclient"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// scanHost is the node as package scanclient sees it. It implements scanclient.Host.
type scanHost struct{ transferHost }

func (n *Node) newScanClient() *scanclient.Client {
	return scanclient.New(n.env, scanclient.Options{
		Host: scanHost{transferHost{n}}, Snapshots: n.snapshots, Origin: n.options.Origin,
		PartitionCount: n.options.PartitionCount, MaxBytes: n.options.Memory.PeerBytes, Logger: n.options.Logger,
	})
}

// GetScanClient returns the receiver of the origin's scans. Its methods run in turns.
func (n *Node) GetScanClient() *scanclient.Client { return n.scan }

func (h scanHost) ListPartitions() (followed []keyspace.Partition, isReady bool) {
	for index := range h.partitions {
		if p := &h.partitions[index]; p.GetState() == coverage.StateVisible {
			followed = append(followed, p.ID)
		} else if h.membership.region != nil && h.membership.isAssigned(index) {
			return nil, false // It is being restored, or after a gap the next head makes the node follow it again.
		}
	}
	return followed, h.CheckReady() == nil
}

func (h scanHost) InstallRows(partition keyspace.Partition, entries []byte, evidence wire.Evidence, fences *fence.Set) error {
	return h.installEntries(&h.partitions[partition], entries, false, makeChunkTemplate(evidence), fences)
}

func (h scanHost) StartCopy(partition keyspace.Partition) bool {
	p := &h.partitions[partition]
	if h.isWarming(p) {
		return false
	}
	h.startTransfer(p)
	return true
}

func (h scanHost) HandleComplete(partition keyspace.Partition) { h.fills.RecordRestored(partition) }

func (h scanHost) CountEvictions() uint64 {
	stats := h.store.GetStats()
	return uint64(stats.EvictionCount + stats.RejectionCount)
}
