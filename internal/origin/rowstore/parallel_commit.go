package rowstore

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	// A parallel commit has one part per minPartWrites writes, up to maxPartCount.
	minPartWrites = 1024
	maxPartCount  = 4
)

// countParts returns the number of parts in which to commit the rows of writes. More
// than one requires that the records say everything, to complete the commit after a crash.
func (s *Store) countParts(writes []origin.Write, state []byte) int {
	if state != nil || s.inlineLimit == 0 || slices.ContainsFunc(writes, func(write origin.Write) bool { return len(write.Value) > s.inlineLimit }) {
		return 1
	}
	return min(len(writes)/minPartWrites, maxPartCount)
}

// commitInParts commits the outbox records, then the rows in concurrent batches, and
// then the marker. Inserting rows in the memtable is most of a commit, and one batch
// uses one core. A crash keeps a prefix of the batches, so it keeps no row without
// the records, from which completeCommit builds the rest.
func (s *Store) commitInParts(outboxBatches []origin.Batch, sorted []slottedWrite, partCount int, hasValue func([]byte) (bool, error)) error {
	s.isCommitting.Store(true)
	defer s.isCommitting.Store(false)
	batch := s.newBatch()
	if err := s.commitBatch(batch, pebble.NoSync, addOutboxBatches(batch, outboxBatches)); err != nil {
		return err
	}
	var parts errgroup.Group
	for ; len(sorted) > 0; partCount-- {
		// The writes of one key stay in one part.
		size := max(len(sorted)/partCount, 1)
		for size < len(sorted) && sorted[size].slot == sorted[size-1].slot {
			size++
		}
		part := sorted[:size]
		sorted = sorted[size:]
		parts.Go(func() error {
			rows := s.newBatch()
			return s.commitBatch(rows, pebble.NoSync, addRows(rows, part, hasValue))
		})
	}
	if err := parts.Wait(); err != nil {
		return err
	}
	marker := s.newBatch()
	return s.commitBatch(marker, pebble.Sync, marker.Set(committedKey, appendIndex(nil, s.committed), nil))
}

// completeCommit finishes a commitInParts that a crash interrupted, if there was one.
func (s *Store) completeCommit() error {
	marked, err := readMarker(s.pebble, committedKey)
	if err != nil || marked == s.committed {
		return err
	}
	batch := s.newBatch()
	err = s.scanRecordsAfter(marked, func(record *keyspace.Record) error {
		write := origin.Write{Value: record.Value, IsDelete: record.Kind == keyspace.KindAbsent, Index: record.Index}
		return batch.Set(AppendRowKey(nil, record.Slot, record.Key), appendRow(nil, &write), nil)
	})
	return s.commitBatch(batch, pebble.Sync, errors.Join(err, batch.Set(committedKey, appendIndex(nil, s.committed), nil)))
}

// scanRecordsAfter visits the records of the outbox batches that start after index.
func (s *Store) scanRecordsAfter(index keyspace.Index, visit func(*keyspace.Record) error) error {
	return ScanRange(s.pebble, buildOutboxKey(origin.Batch{First: index + 1}), outboxBounds.UpperBound, func(_, records []byte) (err error) {
		var record keyspace.Record
		for err == nil && len(records) > 0 {
			if records, err = wire.ParseRecord(records, &record); err == nil {
				err = visit(&record)
			}
		}
		return err
	})
}
