package cache

import (
	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/cache/transfer"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// Install is the only path into the store (I3). Everything that the node learns
// about a key passes through it: records, fetch replies, write acknowledgements,
// transfer chunks and snapshots.
//
// It always raises the partition's floor and the key's fences, and replaces an
// older resident entry or copy. It creates an entry only if guard or the fence
// of the key's fill admits the observation.
//
// In a parallel section it changes only p. A key that needs more, because it has a fill or
// a copy or its filter is full, is installed after the section. Once that is true of a key, it stays
// true until then, so the key's observations keep their order.
func (s *partitionSet) Install(p *coverage.Partition, o *fill.Observation, guard fence.Fence, mode store.PutMode) {
	f := s.fills.Find(p.ID, o.Key)
	if s.pool.IsParallel() && (f != nil || s.hotCopies.Get(o.Hash, o.Key) != nil || s.filters.NeedsGrowth(p.ID)) {
		s.postponeInstall(p, *o, guard, mode)
		return
	}
	s.lease.CloseExpiredHits()
	isCovered := guard.Epoch == p.Epoch && guard.Check(o.Version, o.AsOf) == fence.Admitted
	if floor := s.store.GetVersionFloor(o.Key); o.Version < floor {
		// The origin has discarded the value (I7), so no entry, file, copy or waiter may get it.
		o = new(*o)
		o.Kind, o.Value = keyspace.KindInvalidated, nil
		if f != nil {
			f.Fence.Raise(floor, s.discardedThrough)
		}
	}
	isFillAnswer := f != nil && o.Kind != keyspace.KindInvalidated && f.Fence.Check(o.Version, o.AsOf) == fence.Admitted
	if isFillAnswer && f.Fence.Epoch == p.Epoch {
		isCovered, mode = true, f.GetPutMode()
	}
	if !isCovered && o.IsReplayed && p.IsRestoring() && o.AsOf <= p.RestoreThrough {
		// Replay to the floor brings this entry past anything that the node has seen.
		isCovered, p.HiddenUntil = true, p.GetFloor()
	}

	if o.IsReplayed {
		p.Floor = max(p.Floor, o.WrittenAt)
	} else {
		s.getWorker(p).ahead.RaiseFloor(p, o.Hash, o.Version, o.WrittenAt)
	}
	if f != nil {
		s.pool.RequireSerial("changes a fill")
		f.Fence.Raise(o.Version, o.WrittenAt)
	}
	if fences := s.recipient.GetFences(p.ID); fences != nil {
		fences.Raise(o.Hash, o.Version, o.WrittenAt)
	}
	if fences := s.scan.GetFences(p.ID); fences != nil {
		fences.Raise(o.Hash, o.Version, o.WrittenAt)
	}
	hadCopy := s.hotCopies.Invalidate(s.env.Now(), o.Hash, o.Key, o.Version)

	if p.GetState() != coverage.StateUnfollowed {
		if !isCovered || o.Kind == keyspace.KindInvalidated {
			mode = store.PutUpdate
		}
		if o.Kind == keyspace.KindInvalidated {
			s.getWorker(p).invalidated.Record(o.Hash, o.Version)
		}
		if uint64(o.WrittenAt) > p.WrittenAt.Load() {
			p.WrittenAt.Store(uint64(o.WrittenAt))
		}
		result, previous := s.store.Exchange(p.ID, o.Hash, &o.Entry, mode)
		// The filter has the key of an older written version, or will when that
		// version's record is replayed. Skipping it saves a cache miss. With an external
		// database, a key that was never written has a version too after a gap.
		isInFilter := 0 < previous && previous < o.Version && !s.log.GetID().NeedsProgress()
		if o.Version > 0 && !isInFilter && s.filters.AddKey(p.ID, o.Hash) {
			s.growFilter(p.ID)
		}
		s.snapshots.RecordChange(p.ID, &o.Entry, result == store.PutStored)
	}
	if hadCopy && !isFillAnswer && o.Kind != keyspace.KindInvalidated {
		// The copy was the highest version that the node had seen, so o now is (I5).
		s.StoreCopy(p, &fill.Answer{Observation: *o})
	}
	if isFillAnswer {
		s.fills.Offer(f, o)
	} else if f != nil && o.Kind != keyspace.KindInvalidated {
		s.fills.ReleaseInvalidation(f)
	}
}

func (s *partitionSet) growFilter(id keyspace.Partition) {
	if s.pool.IsParallel() {
		s.pool.Postpone(id, func() { s.filters.GrowFilter(id) })
	} else {
		s.filters.GrowFilter(id)
	}
}

func (s *partitionSet) postponeInstall(p *coverage.Partition, o fill.Observation, guard fence.Fence, mode store.PutMode) {
	s.pool.Postpone(p.ID, func() { s.Install(p, &o, guard, mode) })
}

// InstallRecord applies one log record.
func (s *partitionSet) InstallRecord(p *coverage.Partition, hash keyspace.Hash, entry *keyspace.Entry, index keyspace.Index) {
	o := fill.Observation{
		Entry: *entry, Hash: hash, WrittenAt: index, AsOf: index,
		ValidAt: clock.Never, Source: frontend.SourcePeer, IsReplayed: true,
	}
	s.Install(p, &o, s.getWorker(p).ahead.RegisterRecordFence(p, hash, index), store.PutSpeculative)
}

// copyPrefetchDistance is how many entries ahead installBatch loads the table of hot copies, which
// other work evicts from the processor's caches between chunks.
const copyPrefetchDistance = 8

// installBatch installs entries that share the evidence in template. Those that have
// a frequency are in demand, and may evict others.
func (s *partitionSet) installBatch(p *coverage.Partition, batch *transfer.Batch, template fill.Observation, fences *fence.Set) {
	if !batch.MayRepeatKeys {
		s.store.Presplit(p.ID, batch.FirstHash, batch.LastHash, batch.CountEntries())
	}
	o := template
	for index := range batch.CountEntries() {
		s.hotCopies.Prefetch(batch.GetHash(min(index+copyPrefetchDistance, batch.CountEntries()-1)))
		var frequency wire.Frequency
		o.Hash, frequency = batch.GetEntry(index, &o.Entry)
		s.Install(p, &o, fences.GetFence(o.Hash), store.GetCopyMode(frequency))
	}
}

// installEntries is installBatch for a packed sequence of entries. After an error it has installed nothing.
func (s *partitionSet) installEntries(p *coverage.Partition, entries []byte, mayRepeatKeys bool, template fill.Observation, fences *fence.Set) error {
	batch := &s.getWorker(p).batch
	err := batch.Parse(entries, p.ID, s.options.PartitionCount)
	if err == nil {
		batch.MayRepeatKeys = mayRepeatKeys
		s.installBatch(p, batch, template, fences)
	}
	return err
}
