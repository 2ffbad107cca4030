package simulated

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/lodestar/internal/dataset"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// maxRetainedBatchBytes lets Pebble reuse the buffer of a commit under load.
const maxRetainedBatchBytes = 8 << 20

// Commit implements origin.Backend.
func (d *Database) Commit(writes []origin.Write) ([]origin.Batch, error) {
	d.isCommitting.Store(true)
	defer d.isCommitting.Store(false)
	for index := range writes {
		d.committed++
		writes[index].Index, writes[index].Version = d.committed, getVersion(d.committed)
	}
	outboxBatches := origin.BuildBatches(writes, d.inlineLimit)
	batch := d.pebble.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRetainedBatchBytes))
	err := batch.Set(committedKey, appendIndex(nil, d.committed), nil)
	for _, records := range outboxBatches {
		err = errors.Join(err, batch.Set(buildOutboxKey(records), records.Records, nil))
	}
	return outboxBatches, commitBatch(batch, pebble.Sync, errors.Join(err, d.addRows(batch, writes)))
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
func (d *Database) addRows(batch *pebble.Batch, writes []origin.Write) error {
	sorted := sortWrites(writes)
	var rowKey, row []byte
	for index, write := range sorted {
		switch {
		case !write.IsDelete:
		case index > 0 && bytes.Equal(sorted[index-1].Key, write.Key):
			write.Existed = !sorted[index-1].IsDelete
		default:
			previous, err := d.ReadRow(write.Key)
			if err != nil {
				return err
			}
			write.Existed = previous.Kind == keyspace.KindValue
		}
		if index+1 < len(sorted) && bytes.Equal(sorted[index+1].Key, write.Key) {
			continue
		}
		rowKey, row = appendRowKey(rowKey[:0], write.slot, write.Key), appendRow(row[:0], write.Write)
		if err := batch.Set(rowKey, row, nil); err != nil {
			return err
		}
	}
	return nil
}

// ReadRow implements origin.Backend.
func (d *Database) ReadRow(key []byte) (origin.Row, error) {
	encoded, err := readValue(d.pebble, appendRowKey(nil, keyspace.GetSlot(key), key))
	if err != nil {
		return origin.Row{}, fmt.Errorf("read the row of %q: %w", key, err)
	}
	if encoded != nil {
		return parseRow(encoded)
	}
	if value, isBase := d.dataset.AppendValue(nil, key); isBase {
		return origin.Row{Kind: keyspace.KindValue, Version: dataset.BaseVersion, Value: value}, nil
	}
	return origin.Row{Kind: keyspace.KindAbsent}, nil
}

// LoadOutbox implements origin.Backend.
func (d *Database) LoadOutbox() (origin.Outbox, error) {
	outbox := origin.Outbox{TrimPoint: keyspace.Offset{LogID: d.logID, Index: d.trimmed}}
	last := d.trimmed
	err := d.scanOutbox(d.committed, func(batch origin.Batch) error {
		if batch.First != last+1 {
			return fmt.Errorf("%w: an outbox batch starts at index %d, expected %d", errCorrupt, batch.First, last+1)
		}
		batch.Records, last = bytes.Clone(batch.Records), batch.Last
		outbox.Batches = append(outbox.Batches, batch)
		return nil
	})
	if err == nil && last != d.committed {
		err = fmt.Errorf("%w: the outbox ends at index %d, expected %d", errCorrupt, last, d.committed)
	}
	return outbox, err
}

// TrimOutbox implements origin.Backend.
func (d *Database) TrimOutbox(through keyspace.Index) error {
	batch, trimmed := d.pebble.NewBatch(), d.trimmed
	err := d.scanOutbox(through, func(records origin.Batch) error {
		trimmed = records.Last
		// Each outbox key is set once, so a flush drops it together with its tombstone.
		return batch.SingleDelete(buildOutboxKey(records), nil)
	})
	d.trimmed = trimmed
	// A sync makes the trim point survive a kill, for an offline export. During a
	// commit it is left to the next commit or trim: on a slow disk it would run
	// before each commit, and double the latency of writes.
	options := pebble.Sync
	if d.isCommitting.Load() {
		options = pebble.NoSync
	}
	return commitBatch(batch, options, errors.Join(err, batch.Set(trimPointKey, appendIndex(nil, trimmed), nil)))
}

// scanOutbox visits the untrimmed batches that end at or before through. Their
// records are valid only during the visit.
func (d *Database) scanOutbox(through keyspace.Index, visit func(origin.Batch) error) error {
	lower, upper := buildOutboxKey(origin.Batch{First: d.trimmed + 1}), buildOutboxKey(origin.Batch{First: through + 1})
	return scanRange(d.pebble, lower, upper, func(key, value []byte) error {
		batch, err := parseOutboxKey(key)
		if err != nil || batch.Last > through {
			return err
		}
		batch.Records = value
		return visit(batch)
	})
}

// scanRange visits the Pebble keys from lower up to, and excluding, upper.
func scanRange(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}
