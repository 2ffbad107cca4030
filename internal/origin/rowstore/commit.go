package rowstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// maxRetainedBatchBytes lets Pebble reuse the buffer of a commit under load.
const maxRetainedBatchBytes = 8 << 20

// CommitOptions extend one commit.
type CommitOptions struct {
	// HasValue, if set, reports whether a key had a value before the commit.
	// Commit then sets Existed for each delete. Calls for different keys may overlap.
	HasValue func(key []byte) (bool, error)
	// State, unless nil, is what LoadState returns once the commit is durable.
	State []byte
}

// Commit durably applies writes in order, together with their outbox records. It
// sets their indexes and versions and returns the new records. After an error the
// outcome is unknown. Calls of Commit and Discard must not overlap.
func (s *Store) Commit(writes []origin.Write, options CommitOptions) ([]origin.Batch, error) {
	for index := range writes {
		s.committed++
		writes[index].Index, writes[index].Version = s.committed, GetVersion(s.committed)
	}
	outboxBatches, sorted := origin.BuildBatches(writes, s.inlineLimit), sortWrites(writes)
	if partCount := s.countParts(writes, options.State); partCount > 1 {
		return outboxBatches, s.commitInParts(outboxBatches, sorted, partCount, options.HasValue)
	}
	batch := s.newBatch()
	return s.commitRecords(batch, outboxBatches, options.State, addRows(batch, sorted, options.HasValue))
}

func (s *Store) newBatch() *pebble.Batch {
	return s.pebble.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRetainedBatchBytes))
}

func addOutboxBatches(batch *pebble.Batch, outboxBatches []origin.Batch) (err error) {
	for _, records := range outboxBatches {
		err = errors.Join(err, batch.Set(buildOutboxKey(records), records.Records, nil))
	}
	return err
}

// GetDiscardIndex returns the index of the last record of a Discard of families that is the next commit.
func (s *Store) GetDiscardIndex(families []string) keyspace.Index {
	return s.committed + keyspace.SlotCount*keyspace.Index(max(len(families), 1))
}

// Discard is a commit whose records make the cache nodes discard the entries of families (I7).
// Their rows remain. Without families, it applies to every entry and removes every row.
func (s *Store) Discard(families []string, state []byte) (_ []origin.Batch, err error) {
	batch := s.pebble.NewBatch()
	if len(families) == 0 {
		families = []string{""}
		lower, upper := GetRowKeyBounds(0, keyspace.SlotCount-1)
		err = batch.DeleteRange(lower, upper, nil)
	}
	outboxBatches := make([]origin.Batch, len(families))
	for index, family := range families {
		outboxBatches[index] = origin.BuildDiscardBatch(s.committed+1, family, GetVersion(s.committed+1))
		s.committed = outboxBatches[index].Last
	}
	return s.commitRecords(batch, outboxBatches, state, err)
}

// CommitNoOp implements origin.Backend.
func (s *Store) CommitNoOp() (_ []origin.Batch, err error) {
	s.committed++
	batch := s.pebble.NewBatch()
	if s.leadingNoOpCount.CompareAndSwap(uint64(s.committed-1), uint64(s.committed)) {
		err = batch.Set(leadingNoOpsKey, appendIndex(nil, s.committed), nil)
	}
	return s.commitRecords(batch, []origin.Batch{origin.BuildNoOpBatch(s.committed)}, nil, err)
}

// CountLeadingNoOps returns the number of no-op records that precede the first write.
func (s *Store) CountLeadingNoOps() uint64 { return s.leadingNoOpCount.Load() }

// LoadState returns the last state that a commit carried, or nil.
func (s *Store) LoadState() ([]byte, error) { return readValue(s.pebble, stateKey) }

// HasStateOfEarlierRelease reports whether a release without stateDigestKey committed the last state, also after a rollback to it.
func (s *Store) HasStateOfEarlierRelease() (bool, error) {
	state, stateErr := s.LoadState()
	digest, err := readValue(s.pebble, stateDigestKey)
	return state != nil && !bytes.Equal(digest, computeDigest(state)), errors.Join(stateErr, err)
}

func computeDigest(state []byte) []byte {
	digest := sha256.Sum256(state)
	return digest[:]
}

func (s *Store) commitRecords(batch *pebble.Batch, outboxBatches []origin.Batch, state []byte, err error) ([]origin.Batch, error) {
	s.isCommitting.Store(true)
	defer s.isCommitting.Store(false)
	err = errors.Join(err, batch.Set(committedKey, appendIndex(nil, s.committed), nil), addOutboxBatches(batch, outboxBatches))
	if state != nil {
		err = errors.Join(err, batch.Set(stateKey, state, nil), batch.Set(stateDigestKey, computeDigest(state), nil))
	}
	return outboxBatches, s.commitBatch(batch, pebble.Sync, err)
}

// slottedWrite is a write with the first part of its row key.
type slottedWrite struct {
	*origin.Write
	slot keyspace.Slot
}

// sortWrites orders writes by row key, and the writes of one key by index.
func sortWrites(writes []origin.Write) []slottedWrite {
	// Integers sort several times faster, and few keys share a slot.
	order := make([]uint64, len(writes))
	for index := range writes {
		order[index] = uint64(keyspace.GetSlot(writes[index].Key))<<32 | uint64(index)
	}
	slices.Sort(order)
	sorted, slotStart := make([]slottedWrite, len(writes)), 0
	for index, packed := range order {
		sorted[index] = slottedWrite{&writes[uint32(packed)], keyspace.Slot(packed >> 32)}
		if index+1 == len(order) || order[index+1]>>32 != packed>>32 {
			slices.SortStableFunc(sorted[slotStart:index+1], func(a, b slottedWrite) int { return bytes.Compare(a.Key, b.Key) })
			slotStart = index + 1
		}
	}
	return sorted
}

// addRows adds each key's last write to batch, and sets Existed. Sorting by row
// key makes the writes of a key adjacent, and shortens the memtable's searches.
func addRows(batch *pebble.Batch, sorted []slottedWrite, hasValue func(key []byte) (bool, error)) error {
	var rowKey, row []byte
	for index, write := range sorted {
		switch {
		case !write.IsDelete || hasValue == nil:
		case index > 0 && bytes.Equal(sorted[index-1].Key, write.Key):
			write.Existed = !sorted[index-1].IsDelete
		default:
			var err error
			if write.Existed, err = hasValue(write.Key); err != nil {
				return err
			}
		}
		if index+1 < len(sorted) && bytes.Equal(sorted[index+1].Key, write.Key) {
			continue
		}
		rowKey, row = AppendRowKey(rowKey[:0], write.slot, write.Key), appendRow(row[:0], write.Write)
		if err := batch.Set(rowKey, row, nil); err != nil {
			return err
		}
	}
	return nil
}

// RemoveRows deletes the rows of keys without a record. That need not be durable. It must not overlap a commit.
func (s *Store) RemoveRows(keys [][]byte) (err error) {
	batch := s.pebble.NewBatch()
	for _, key := range keys {
		err = errors.Join(err, batch.Delete(AppendRowKey(nil, keyspace.GetSlot(key), key), nil))
	}
	return s.commitBatch(batch, pebble.NoSync, err)
}
