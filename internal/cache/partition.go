package cache

import (
	"math"
	"sync/atomic"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/filters"
	"example.com/lodestar/internal/cache/persist"
	"example.com/lodestar/internal/cache/rewarm"
	"example.com/lodestar/internal/cache/scanclient"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/cache/workerpool"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
)

// partitionSet is what the node holds of every partition, and the one path by which that
// changes (install.go). Its workers divide the followed partitions (workers.go). It implements fill.Entries.
type partitionSet struct {
	*services
	byID      []coverage.Partition
	store     *store.Store
	filters   *filters.Set
	hotCopies *nearcache.Cache
	// logID is the keyspace.LogID of the partitions' indexes, or 0 while that changes.
	logID atomic.Uint64
	// discardedThrough is the last record of the last gap at the origin that was counted.
	discardedThrough keyspace.Index
	lookupBuffer     []byte

	pool    *workerpool.Pool
	workers []worker
	records recordBatch
	// followedCounts has the number of each worker's followed partitions.
	followedCounts []int

	rewarmer *rewarm.Rewarmer

	// These have the fences that Install raises, and the changes that it records.
	fills     *fill.Manager
	recipient *transfer.Recipient
	scan      *scanclient.Client
	snapshots *persist.Writer
}

func newPartitionSet(shared *services, entries *store.Store) *partitionSet {
	o := &shared.options
	s := &partitionSet{services: shared, store: entries, byID: coverage.NewPartitions(o.PartitionCount, &shared.log), hotCopies: nearcache.New(hotCopyBytes, hotReadCount)}
	s.filters = filters.NewSet(o.PartitionCount, filters.Limits{
		TotalBytes: o.Memory.FilterBytes, GrownBytes: o.Memory.PeerBytes, BorrowMemory: func() int { return s.releaseStoreMemory(0) },
	})
	s.pool, s.workers = workerpool.New(s.env, o.WorkerCount, o.PartitionCount), make([]worker, o.WorkerCount)
	s.followedCounts = make([]int, o.WorkerCount)
	for index := range s.workers {
		s.workers[index].ahead.MaxCount = o.Memory.PeerBytes / aheadVersionBytes / o.WorkerCount
		s.workers[index].invalidated.MaxBytes = o.Memory.PeerBytes / invalidatedVersionsDivisor / o.WorkerCount
	}
	return s
}

func (s *partitionSet) countPartitions(state coverage.State) int {
	count := 0
	for index := range s.byID {
		if s.byID[index].GetState() == state {
			count++
		}
	}
	return count
}

// followPartition starts coverage of an unfollowed partition, with no entries.
// The caller then calls subscribe.
func (s *partitionSet) followPartition(p *coverage.Partition, state coverage.State) {
	s.assignWorker(p)
	p.Epoch++
	p.Floor = max(p.Floor, s.log.GetHead(), s.log.GetThrough())
	s.beginCoverage(p, state)
	p.Start, p.RestoreThrough, p.HiddenUntil = p.Floor, 0, 0
	s.fills.RecordEmptyStart(p.ID)
	if state == coverage.StateVisible {
		s.startTransfer(p)
	}
}

// beginCoverage moves an unfollowed partition, which has its worker, to state.
func (s *partitionSet) beginCoverage(p *coverage.Partition, state coverage.State) {
	p.SetState(state)
	s.followedCounts[s.pool.GetWorkerIndex(p.ID)]++
}

// dropPartition ends coverage: it discards the entries, and the new epoch stops
// the fills in flight from installing theirs (I4, I7).
func (s *partitionSet) dropPartition(p *coverage.Partition) {
	s.endCoverage(p)
	s.store.Drop(p.ID)
}

// endCoverage is dropPartition for a caller that has hidden the entries.
func (s *partitionSet) endCoverage(p *coverage.Partition) {
	p.EndProof()
	s.handlePartitionGap(p)
	s.filters.DropFilter(p.ID)
	p.Floor, p.AheadFloor = p.GetFloor(), 0
	p.Epoch++
	s.recipient.StopTransfer(p.ID)
	p.SetState(coverage.StateUnfollowed)
	s.followedCounts[s.pool.GetWorkerIndex(p.ID)]--
	s.scan.HandleDiscard(p.ID, nil)
	p.AsOf.Store(0)
}

// handlePartitionGap ends whatever needs a record of every change: held invalidations,
// and the snapshot's changes. The caller ends or narrows the existence filter.
func (s *partitionSet) handlePartitionGap(p *coverage.Partition) {
	s.fills.ReleaseInvalidations(p.ID)
	s.snapshots.EndCoverage(p.ID)
}

// locateKey returns the partition of key.
func (s *partitionSet) locateKey(key []byte) *coverage.Partition {
	return &s.byID[s.options.PartitionCount.LocateKey(key)]
}

// subscribe replaces the subscription with one for the partitions that are now
// subscribed, from the least applied index among them.
func (s *partitionSet) subscribe() {
	if s.log.GetID() == 0 {
		return
	}
	var partitions []keyspace.Partition
	through := keyspace.Index(math.MaxUint64)
	for index := range s.byID {
		if p := &s.byID[index]; p.IsSubscribed() {
			p.Start = p.GetApplied()
			partitions, through = append(partitions, p.ID), min(through, p.Start)
		}
	}
	if len(partitions) == 0 {
		through = 0
	}
	s.log.Subscribe(partitions, through)
	s.publishProofs()
}

func (s *partitionSet) startTransfer(p *coverage.Partition) {
	s.recipient.StartTransfer(p.ID)
	s.scheduleTick()
}

func (s *partitionSet) isWarming(p *coverage.Partition) bool {
	return s.recipient.GetTransfer(p.ID) != nil
}
