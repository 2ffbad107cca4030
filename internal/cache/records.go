package cache

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// recordGroupSize is the number of records whose cache misses overlap.
	recordGroupSize = 32
	// recordsPerWorker bounds a parallel section.
	recordsPerWorker = 1024
	// defaultMinParallelRecords takes one core about as long as it takes to wake another.
	defaultMinParallelRecords = 256
)

// recordBatch is the scratch space of applyRecords.
type recordBatch struct {
	parsed []keyspace.Record
	// ordered points to each of parsed.
	ordered []*keyspace.Record
}

// applyRecords applies packed records. Those of one key keep their order, and a discard follows all earlier ones.
func (s *partitionSet) applyRecords(data []byte) (err error) {
	maxCount := recordGroupSize
	if len(s.workers) > 1 {
		maxCount = recordsPerWorker * len(s.workers)
	}
	for len(data) > 0 && err == nil {
		if data, err = s.records.parse(data, maxCount); err == nil {
			s.applyParsedRecords(s.records.ordered)
		}
		clear(s.records.parsed)
	}
	return err
}

// parse replaces the batch with up to maxCount records of data, and returns the remainder. Only the last can be a discard.
func (b *recordBatch) parse(data []byte, maxCount int) (remainder []byte, err error) {
	b.parsed, b.ordered = b.parsed[:0], b.ordered[:0]
	for isLast := false; len(data) > 0 && !isLast; {
		b.parsed = append(b.parsed, keyspace.Record{})
		record := &b.parsed[len(b.parsed)-1]
		if data, err = wire.ParseRecord(data, record); err != nil {
			return nil, err
		}
		isLast = len(b.parsed) == maxCount || record.Kind == keyspace.KindDiscarded
	}
	for index := range b.parsed {
		b.ordered = append(b.ordered, &b.parsed[index])
	}
	return data, nil
}

func (s *partitionSet) applyParsedRecords(records []*keyspace.Record) {
	if len(s.workers) > 1 && len(records) >= cmp.Or(s.options.MinParallelRecords, defaultMinParallelRecords) {
		parallelCount := len(records)
		if records[parallelCount-1].Kind == keyspace.KindDiscarded {
			parallelCount--
		}
		s.applyRecordsInParallel(records[:parallelCount])
		records = records[parallelCount:]
	}
	s.applyRecordsInOrder(records)
}

func (s *partitionSet) applyRecordsInParallel(records []*keyspace.Record) {
	var busyWorkers []*worker
	for _, record := range records {
		w := &s.workers[s.pool.GetWorkerIndex(s.options.PartitionCount.GetPartition(record.Slot))]
		if len(w.records) == 0 {
			busyWorkers = append(busyWorkers, w)
		}
		w.records = append(w.records, record)
	}
	s.pool.RunSection(len(busyWorkers), func(index int) {
		w := busyWorkers[index]
		s.applyRecordsInOrder(w.records)
		w.records = w.records[:0]
	})
}

// applyRecordsInOrder prefetches the entries of each group of records together.
func (s *partitionSet) applyRecordsInOrder(records []*keyspace.Record) {
	var lookups [recordGroupSize]store.Lookup
	for group := range slices.Chunk(records, recordGroupSize) {
		for index, record := range group {
			lookups[index].Hash, lookups[index].Partition = keyspace.HashKey(record.Key), s.options.PartitionCount.GetPartition(record.Slot)
		}
		s.store.Prefetch(lookups[:len(group)])
		for index, record := range group {
			s.applyRecord(&s.byID[lookups[index].Partition], lookups[index].Hash, record)
		}
	}
}

func (s *partitionSet) applyRecord(p *coverage.Partition, hash keyspace.Hash, record *keyspace.Record) {
	switch {
	case !p.IsSubscribed() || record.Index <= p.Start:
	case record.Kind == keyspace.KindDiscarded:
		s.applyDiscard(p, record)
	case record.Kind == keyspace.KindInvalidated && s.pool.IsParallel() && s.fills.Find(p.ID, record.Key) != nil:
		s.pool.Postpone(p.ID, func() { s.applyRecord(p, hash, record) }) // The fill may hold it.
	case !s.fills.HoldInvalidation(p.ID, record):
		s.InstallRecord(p, hash, &record.Entry, record.Index)
	}
}
