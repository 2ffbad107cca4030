package rowstore

import (
	"bytes"
	"slices"
	"sync"

	"example.com/lodestar/internal/keyspace"
)

// overlay holds the outbox in memory, so that reads see the commits that are not yet sequenced. It is safe for concurrent use.
type overlay struct {
	mutex sync.RWMutex // guards all fields
	// batches is in the order of the log. Its elements are never overwritten, so a copy of the slice stays valid.
	batches   []*pendingBatch
	lastRows  map[string]*pendingRow
	byteCount int
	// removedThrough hides the rows that a pending batch removes all at once.
	removedThrough keyspace.Index
}

func (o *overlay) addBatches(batches []*pendingBatch) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.lastRows == nil {
		o.lastRows = map[string]*pendingRow{}
	}
	for _, batch := range batches {
		o.batches, o.byteCount = append(o.batches, batch), o.byteCount+batch.countBytes()
		if batch.removesAllRows {
			o.removedThrough = batch.First - 1
		}
		for index := range batch.rows {
			o.lastRows[string(batch.rows[index].key)] = &batch.rows[index]
		}
	}
}

// removeBatches forgets the oldest batches, whose last rows Pebble now has. It takes the lock in steps, which lets commits and reads pass.
func (o *overlay) removeBatches(batches []*pendingBatch) {
	for _, batch := range batches {
		o.mutex.Lock()
		for index := range batch.rows {
			if row := &batch.rows[index]; o.lastRows[string(row.key)] == row {
				delete(o.lastRows, string(row.key))
			}
		}
		o.byteCount -= batch.countBytes()
		o.mutex.Unlock()
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.batches = slices.Clone(o.batches[len(batches):])
}

// clearBatches forgets batches that will never be sequenced.
func (o *overlay) clearBatches() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.batches, o.lastRows, o.byteCount, o.removedThrough = nil, nil, 0, 0
}

func (o *overlay) listBatches() []*pendingBatch {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.batches
}

func (o *overlay) countBytes() int {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.byteCount
}

// findRow returns a nil row if no pending batch has key.
func (o *overlay) findRow(key []byte) (_ *pendingRow, removedThrough keyspace.Index) {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.lastRows[string(key)], o.removedThrough
}

func (o *overlay) findRows(keys [][]byte) (rows []*pendingRow, removedThrough keyspace.Index) {
	rows = make([]*pendingRow, len(keys))
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	for index, key := range keys {
		rows[index] = o.lastRows[string(key)]
	}
	return rows, o.removedThrough
}

// listLastRows returns each key's last row in the slots from first through last, in the order of the row keys.
// It omits those that a later batch removes all at once.
func listLastRows(batches []*pendingBatch, first, last keyspace.Slot) []*pendingRow {
	var rows []*pendingRow
	for _, batch := range batches {
		if batch.removesAllRows {
			rows = rows[:0]
		}
		for index := range batch.rows {
			if row := &batch.rows[index]; first <= row.slot && row.slot <= last {
				rows = append(rows, row)
			}
		}
	}
	// Integers sort several times faster, and few keys share a slot. A key's later rows come first.
	order := make([]uint64, len(rows))
	for index, row := range rows {
		order[index] = uint64(row.slot)<<32 | uint64(^uint32(index))
	}
	slices.Sort(order)
	sorted, slotStart := make([]*pendingRow, len(rows)), 0
	for index, packed := range order {
		sorted[index] = rows[^uint32(packed)]
		if index+1 == len(order) || order[index+1]>>32 != packed>>32 {
			slices.SortStableFunc(sorted[slotStart:index+1], func(a, b *pendingRow) int { return bytes.Compare(a.key, b.key) })
			slotStart = index + 1
		}
	}
	return slices.CompactFunc(sorted, func(a, b *pendingRow) bool { return bytes.Equal(a.key, b.key) })
}
