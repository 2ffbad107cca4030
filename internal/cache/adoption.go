package cache

import (
	"errors"
	"fmt"
	"os"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// sharedMemory is the file that holds the store, and what the previous process left in it. See journal/decisions/kept-memory.md.
type sharedMemory struct {
	// file is nil if the store's memory is anonymous.
	file *os.File
	// The store has the entries of these partitions, all unfollowed, until adoptPartitions.
	partitions    []persist.KeptPartition
	versionFloors wire.VersionFloors
}

func (m *sharedMemory) closeFile() {
	if m.file != nil {
		_ = m.file.Close() // Nothing is buffered.
		m.file = nil
	}
}

func (o *Options) describeMemoryOwner() string {
	return fmt.Sprintf("node %q of region %q and %v", o.Member.Name, o.Member.Region, o.Shard)
}

// openStore returns the inherited store if it can be adopted, and otherwise an empty one.
func openStore(o *Options) (sharedMemory, *store.Store, error) {
	options := store.Options{MemoryLimit: o.Memory.StoreBytes, PartitionCount: o.PartitionCount, SegmentCount: o.WorkerCount}
	var entries *store.Store
	var err error
	if options.File = o.InheritedMemory; options.File != nil {
		image, partitions, err := persist.ClaimMemory(options.File, o.FS, o.getSnapshotDirectory(), o.describeMemoryOwner())
		if err == nil {
			if entries, err = store.Adopt(options, image); err == nil {
				return sharedMemory{file: options.File, partitions: partitions, versionFloors: image.VersionFloors}, entries, nil
			}
		}
		o.Logger.Warn("cannot adopt the previous process's memory; the node loads its snapshots", "error", errors.Join(err, options.File.Close()))
	}
	if o.SharesMemory {
		if options.File, err = store.CreateSharedFile(); err == nil {
			if entries, err = store.New(options); err == nil {
				return sharedMemory{file: options.File}, entries, nil
			}
			err = errors.Join(err, options.File.Close())
		}
		o.Logger.Warn("cannot use shared memory; the next process will load the snapshots", "error", err)
	}
	options.File = nil
	entries, err = store.New(options)
	return sharedMemory{}, entries, err
}

// adoptPartitions follows the first head and map. Each kept partition that the node still has is restored as from a snapshot
// whose entries are already installed, so it stays hidden until replay reaches that head (I4, I5). The others are dropped.
func (n *Node) adoptPartitions() {
	m, s := &n.memory, n.partitions
	if m.partitions == nil {
		return
	}
	adoptedCount := 0
	for index := range m.partitions {
		kept := &m.partitions[index]
		if n.restorer.adoptPartition(kept) {
			n.snapshots.ResumeChanges(kept.ID, kept.Changes)
			adoptedCount++
		} else {
			s.store.Drop(kept.ID)
		}
		kept.Filter = nil
	}
	if n.metrics.adoptedPartitions.Add(float64(adoptedCount)); adoptedCount > 0 {
		s.applyVersionFloors(m.versionFloors) // A snapshot omits the discarded entries that the store still holds.
	}
	n.options.Logger.Info("adopted the previous process's memory", "partition_count", adoptedCount,
		"dropped_partition_count", len(m.partitions)-adoptedCount, "entry_count", s.store.GetStats().EntryCount)
	m.partitions, m.versionFloors = nil, nil
}

// adoptPartition reports whether the entries of kept may stay.
func (r *restorer) adoptPartition(kept *persist.KeptPartition) bool {
	if !r.IsLoading(kept.ID) || r.BeginLoad(kept.ID, snapshot.Header{Offset: kept.Offset}, kept.Offset.Index, kept.Filter) != nil {
		return false
	}
	r.partitions.byID[kept.ID].WrittenAt.Store(uint64(kept.Offset.Index))
	if kept.IsComplete {
		r.CompleteLoad(kept.ID)
	}
	return true
}

// DetachMemory is Close, and returns the store's file for Options.InheritedMemory, or nil if the store has none.
func (n *Node) DetachMemory() (*os.File, error) {
	defer n.Close()
	m, s := &n.memory, n.partitions
	if m.file == nil {
		return nil, nil
	}
	kept := m.partitions // Those that were never followed keep their offset.
	if kept == nil {
		kept = n.selectKeptPartitions()
	}
	image := s.store.Detach()
	if m.partitions != nil {
		image.VersionFloors = m.versionFloors
	}
	handover := persist.Handover{Owner: n.options.describeMemoryOwner(), Image: image, PartitionCount: len(kept)}
	err := persist.SealMemory(m.file, n.options.FS, n.options.getSnapshotDirectory(), handover, func(index int) persist.KeptPartition {
		partition := kept[index]
		if m.partitions == nil {
			partition.Filter = s.filters.EncodeFilter(partition.ID)
		}
		return partition
	})
	if err != nil {
		return nil, err
	}
	file := m.file
	m.file = nil
	return file, nil
}

// selectKeptPartitions returns the visible partitions, without their filters, and drops the entries of the others.
func (n *Node) selectKeptPartitions() (kept []persist.KeptPartition) {
	for index := range n.partitions.byID {
		id := keyspace.Partition(index)
		if n.partitions.byID[id].GetState() != coverage.StateVisible {
			n.partitions.store.Drop(id)
			continue
		}
		view := n.restorer.GetPartition(id)
		kept = append(kept, persist.KeptPartition{ID: id, Offset: view.CompleteThrough, IsComplete: view.IsWarm, Changes: n.snapshots.GetChangeState(id)})
	}
	return kept
}
