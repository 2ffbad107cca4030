package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	// A trim stores its rows in one part per minPartRows, up to maxPartCount. Inserting
	// rows in the memtable is most of a write's cost, and one batch uses one core.
	minPartRows  = 1024
	maxPartCount = 4
)

// storedSupplement is the value of a batch's second key.
type storedSupplement origin.Batch

// Code implements wire.Coder.
func (s *storedSupplement) Code(c *wire.Codec) {
	s.Commit.Code(c)
	wire.Bytes(c, &s.Supplement)
}

func hasSupplementKey(records origin.Batch) bool {
	return len(records.Supplement) > 0 || !records.Commit.IsZero()
}

func addToOutbox(batch *pebble.Batch, records origin.Batch) error {
	err := batch.Set(buildOutboxKey(records), records.Records, nil)
	if err == nil && hasSupplementKey(records) {
		err = batch.Set(buildSupplementKey(records), wire.Append(nil, (*storedSupplement)(&records)), nil)
	}
	return err
}

// loadOverlay requires that s.committed is the applied index, and advances it to the end of the outbox.
func (s *Store) loadOverlay() error {
	applied := s.committed
	start := buildOutboxKey(origin.Batch{First: min(applied, s.trimmed) + 1})
	return ScanRange(s.pebble, start, []byte{outboxPrefix + 1}, func(key, value []byte) error {
		batch, err := parseOutboxKey(key)
		if err != nil {
			return err
		}
		batch.Records, s.committed = bytes.Clone(value), max(s.committed, batch.Last)
		if batch.Last <= applied { // An earlier release has stored its rows.
			s.overlay.addBatches([]*pendingBatch{{Batch: batch}})
			return nil
		}
		if err := decodeValue(s.pebble, buildSupplementKey(batch), (*storedSupplement)(&batch)); err != nil {
			return err
		}
		parsed, err := parseBatches([]origin.Batch{batch})
		s.overlay.addBatches(parsed)
		return err
	})
}

// LoadOutbox implements origin.OutboxStore.
func (s *Store) LoadOutbox() (origin.Outbox, error) {
	outbox := origin.Outbox{TrimPoint: keyspace.Offset{LogID: s.logID, Index: s.trimmed}}
	last := s.trimmed
	for _, batch := range s.overlay.listBatches() {
		if batch.Last <= s.trimmed || !batch.isInOutbox() {
			continue
		}
		if batch.First != last+1 {
			return outbox, fmt.Errorf("%w: an outbox batch starts at index %d, expected %d", errCorrupt, batch.First, last+1)
		}
		outbox.Batches, last = append(outbox.Batches, batch.Batch), batch.Last
	}
	if last != s.committed {
		return outbox, fmt.Errorf("%w: the outbox ends at index %d, expected %d", errCorrupt, last, s.committed)
	}
	return outbox, nil
}

// TrimOutbox implements origin.OutboxStore. It stores the trim point first, and removes the batches
// last. A crash keeps a prefix of those steps, so the next start repeats an interrupted trim.
func (s *Store) TrimOutbox(through keyspace.Index) (err error) {
	s.trimMutex.Lock()
	defer s.trimMutex.Unlock()
	batches := s.overlay.listBatches()
	if batches = batches[:sort.Search(len(batches), func(index int) bool { return batches[index].Last > through })]; len(batches) == 0 {
		return nil
	}
	s.trimmed = max(s.trimmed, batches[len(batches)-1].Last)
	batch, rows := s.newBatch(), listLastRows(batches, 0, keyspace.SlotCount-1)
	err = errors.Join(batch.Set(trimPointKey, appendIndex(nil, s.trimmed), nil), addRemovalOfAll(batch, batches))
	if partCount := min(len(rows)/minPartRows, maxPartCount); partCount > 1 {
		if err := s.commitBatch(batch, pebble.NoSync, err); err != nil {
			return err
		}
		batch, rows, err = s.newBatch(), nil, s.storeRowsInParts(rows, partCount)
	}
	// A sync makes the trim point survive a kill, for an offline export. During a
	// commit it is left to the next commit or trim: on a slow disk it would run
	// before each commit, and double the latency of writes.
	options := pebble.Sync
	if s.isCommitting.Load() {
		options = pebble.NoSync
	}
	if err := s.commitBatch(batch, options, errors.Join(err, s.addRows(batch, rows), s.addRemovalFromOutbox(batch, batches))); err != nil {
		return err
	}
	s.overlay.removeBatches(batches)
	return nil
}

func (s *Store) addRemovalFromOutbox(batch *pebble.Batch, batches []*pendingBatch) error {
	applied, err := readMarker(s.pebble, appliedKey)
	for _, records := range batches {
		if !records.isInOutbox() {
			continue
		}
		// No outbox key is set twice without a deletion in between, so a flush drops it together with its tombstone.
		err = errors.Join(err, batch.SingleDelete(buildOutboxKey(records.Batch), nil))
		if hasSupplementKey(records.Batch) {
			err = errors.Join(err, batch.SingleDelete(buildSupplementKey(records.Batch), nil))
		}
	}
	return errors.Join(err, batch.Set(appliedKey, appendIndex(nil, max(applied, batches[len(batches)-1].Last)), nil))
}

func (s *Store) storeRowsInParts(rows []*pendingRow, partCount int) error {
	var parts errgroup.Group
	for part := range slices.Chunk(rows, len(rows)/partCount+1) {
		parts.Go(func() error {
			batch := s.newBatch()
			return s.commitBatch(batch, pebble.NoSync, s.addRows(batch, part))
		})
	}
	return parts.Wait()
}

// addRemovalOfAll removes every row if one of batches does.
func addRemovalOfAll(batch *pebble.Batch, batches []*pendingBatch) error {
	if !slices.ContainsFunc(batches, func(records *pendingBatch) bool { return records.removesAllRows }) {
		return nil
	}
	lower, upper := GetRowKeyBounds(0, keyspace.SlotCount-1)
	return batch.DeleteRange(lower, upper, nil)
}

func (s *Store) addRows(batch *pebble.Batch, rows []*pendingRow) error {
	err, startBytes := s.measureRows(), batch.Len()
	var rowKey, value []byte
	for index := 0; index < len(rows) && err == nil; index++ {
		row := rows[index]
		if rowKey = AppendRowKey(rowKey[:0], row.slot, row.key); row.Kind == 0 {
			err = batch.Delete(rowKey, nil)
		} else {
			value = appendRow(value[:0], new(s.buildStoredRow(&row.Row)))
			err = batch.Set(rowKey, value, nil)
		}
	}
	s.valueLimit.addedBytes.Add(uint64(batch.Len() - startBytes))
	return err
}

// CountOutboxBatches returns the number of the outbox's keys on disk, trimmed or not.
func (s *Store) CountOutboxBatches() (count int, err error) {
	err = ScanRange(s.pebble, outboxBounds.LowerBound, outboxBounds.UpperBound, func(_, _ []byte) error {
		count++
		return nil
	})
	return count, err
}
