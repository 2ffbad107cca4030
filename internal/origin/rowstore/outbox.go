package rowstore

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// LoadOutbox implements origin.OutboxStore.
func (s *Store) LoadOutbox() (origin.Outbox, error) {
	outbox := origin.Outbox{TrimPoint: keyspace.Offset{LogID: s.logID, Index: s.trimmed}}
	last := s.trimmed
	err := s.scanOutbox(s.committed, func(batch origin.Batch) error {
		if batch.First != last+1 {
			return fmt.Errorf("%w: an outbox batch starts at index %d, expected %d", errCorrupt, batch.First, last+1)
		}
		batch.Records, last = bytes.Clone(batch.Records), batch.Last
		outbox.Batches = append(outbox.Batches, batch)
		return nil
	})
	if err == nil && last != s.committed {
		err = fmt.Errorf("%w: the outbox ends at index %d, expected %d", errCorrupt, last, s.committed)
	}
	return outbox, err
}

// TrimOutbox implements origin.OutboxStore.
func (s *Store) TrimOutbox(through keyspace.Index) error {
	batch, trimmed := s.pebble.NewBatch(), s.trimmed
	err := s.scanOutbox(through, func(records origin.Batch) error {
		trimmed = records.Last
		// Each outbox key is set once, so a flush drops it together with its tombstone.
		return batch.SingleDelete(buildOutboxKey(records), nil)
	})
	s.trimmed = trimmed
	// A sync makes the trim point survive a kill, for an offline export. During a
	// commit it is left to the next commit or trim: on a slow disk it would run
	// before each commit, and double the latency of writes.
	options := pebble.Sync
	if s.isCommitting.Load() {
		options = pebble.NoSync
	}
	return s.commitBatch(batch, options, errors.Join(err, batch.Set(trimPointKey, appendIndex(nil, trimmed), nil)))
}

// scanOutbox visits the untrimmed batches that end at or before through. Their
// records are valid only during the visit.
func (s *Store) scanOutbox(through keyspace.Index, visit func(origin.Batch) error) error {
	lower, upper := buildOutboxKey(origin.Batch{First: s.trimmed + 1}), buildOutboxKey(origin.Batch{First: through + 1})
	return ScanRange(s.pebble, lower, upper, func(key, value []byte) error {
		batch, err := parseOutboxKey(key)
		if err != nil || batch.Last > through {
			return err
		}
		batch.Records = value
		return visit(batch)
	})
}

// CountOutboxBatches returns the number of batches on disk, trimmed or not.
func (s *Store) CountOutboxBatches() (count int, err error) {
	err = ScanRange(s.pebble, outboxBounds.LowerBound, outboxBounds.UpperBound, func(_, _ []byte) error {
		count++
		return nil
	})
	return count, err
}
