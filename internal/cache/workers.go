package cache

import (
	"slices"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/keyspace"
)

const (
	// aheadVersionBytes is an upper estimate of the heap of one key in each generation of coverage.AheadVersions.
	aheadVersionBytes = 2 * 40
	// The workers' coverage.InvalidatedVersions take 1/invalidatedVersionsDivisor of MemoryPlan.PeerBytes.
	invalidatedVersionsDivisor = 4
	// The store's memory is rebalanced every rebalanceInterval, or every rebalanceStepInterval while more has to move.
	rebalanceInterval     = 20 * time.Millisecond
	rebalanceStepInterval = time.Millisecond
)

// worker is the state that the partitions of one worker share. They also share the store's segment
// of the same index. Their fences, filters, transfers and unwritten changes are each partition's own.
type worker struct {
	ahead       coverage.AheadVersions
	invalidated coverage.InvalidatedVersions
	// batch is scratch space of installEntries, and records of applyRecordsInParallel.
	batch   transfer.Batch
	records []*keyspace.Record
}

func (s *partitionSet) getWorker(p *coverage.Partition) *worker {
	return &s.workers[s.pool.GetWorkerIndex(p.ID)]
}

// assignWorker gives an unfollowed partition to the worker that has the fewest, or its adopted entries. Nothing on disk or in a message depends on the choice.
func (s *partitionSet) assignWorker(p *coverage.Partition) {
	index, isAdopted := s.store.FindSegment(p.ID)
	if !isAdopted {
		index = slices.Index(s.followedCounts, slices.Min(s.followedCounts))
		s.store.AssignPartition(p.ID, index)
	}
	s.pool.AssignPartition(p.ID, index)
}

// forgetAppliedVersions drops the versions that are no longer ahead of the log.
func (s *partitionSet) forgetAppliedVersions() {
	for index := range s.workers {
		s.workers[index].ahead.ForgetApplied(s.log.GetThrough())
	}
}

func (s *partitionSet) clearAheadVersions() {
	for index := range s.workers {
		s.workers[index].ahead.Clear()
		s.workers[index].invalidated.Clear()
	}
}

func (s *partitionSet) GetInvalidatedVersion(p *coverage.Partition, hash keyspace.Hash) keyspace.Version {
	return s.getWorker(p).invalidated.GetVersion(hash)
}

// rebalanceMemory keeps moving the store's memory to the workers that need it.
func (s *partitionSet) rebalanceMemory() {
	delay := rebalanceInterval
	if s.store.Rebalance() {
		delay = rebalanceStepInterval
	}
	s.env.After(delay, s.rebalanceMemory)
}

// releaseStoreMemory moves a page of the store's memory to the heap's share. extraBytes is that of store.ReleasePage.
func (s *partitionSet) releaseStoreMemory(extraBytes int64) int {
	s.pool.RequireSerial("shrinks the store")
	releasedBytes := s.store.ReleasePage(extraBytes)
	if s.options.OnHeapGrowth != nil {
		s.options.OnHeapGrowth(int64(releasedBytes))
	}
	return releasedBytes
}
