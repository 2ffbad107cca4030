// Package hotkey keeps short-lived copies of hot keys that no proof on this
// node covers. A copy is fresh by its own age (I2).
package hotkey

import (
	"bytes"
	"sync/atomic"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

const (
	slotCount    = 512
	counterCount = 4096
	// hotReadCount is the decayed count of reads from which a key is copied.
	hotReadCount = 32
	// MaxBytes bounds the keys and values of all copies.
	MaxBytes = 2 << 20
)

// Copy is an immutable entry with its evidence.
type Copy struct {
	keyspace.Entry
	WrittenAt, AsOf keyspace.Index
	ValidAt         clock.Instant
	// RefreshAt is when reads start to trigger a refresh, ahead of expiry.
	RefreshAt clock.Instant
}

// Table is a direct-mapped table of copies. Get is safe for concurrent use; the
// other methods belong to one goroutine. The zero value is ready.
type Table struct {
	slots      [slotCount]atomic.Pointer[Copy]
	readCounts [counterCount]uint8
	usedBytes  int
}

// Get returns the copy of key, or nil.
func (t *Table) Get(hash keyspace.Hash, key []byte) *Copy {
	if held := t.slots[hash%slotCount].Load(); held != nil && bytes.Equal(held.Key, key) {
		return held
	}
	return nil
}

// CountRead records a read that this node could not answer from memory.
func (t *Table) CountRead(hash keyspace.Hash) {
	if count := &t.readCounts[hash%counterCount]; *count < 2*hotReadCount {
		*count++
	}
}

// IsHot reports whether the key with this hash is read often enough to be copied.
func (t *Table) IsHot(hash keyspace.Hash) bool {
	return t.readCounts[hash%counterCount] >= hotReadCount
}

// Put stores candidate if it fits. The table retains the key and the value.
func (t *Table) Put(hash keyspace.Hash, candidate Copy) {
	t.removeSlot(int(hash % slotCount))
	if size := len(candidate.Key) + len(candidate.Value); t.usedBytes+size <= MaxBytes {
		t.usedBytes += size
		t.slots[hash%slotCount].Store(new(candidate))
	}
}

// Invalidate removes the copy of key if it is below version, and reports whether
// it did. The key then counts as hot, because the reads that its copy answered
// were not counted.
func (t *Table) Invalidate(hash keyspace.Hash, key []byte, version keyspace.Version) bool {
	if held := t.Get(hash, key); held == nil || held.Version >= version {
		return false
	}
	t.removeSlot(int(hash % slotCount))
	t.readCounts[hash%counterCount] = max(t.readCounts[hash%counterCount], 2*hotReadCount)
	return true
}

// Decay halves the read counts and removes the copies that were valid before oldest.
func (t *Table) Decay(oldest clock.Instant) {
	for index := range t.readCounts {
		t.readCounts[index] /= 2
	}
	for index := range t.slots {
		if held := t.slots[index].Load(); held != nil && held.ValidAt < oldest {
			t.removeSlot(index)
		}
	}
}

func (t *Table) removeSlot(index int) {
	if held := t.slots[index].Swap(nil); held != nil {
		t.usedBytes -= len(held.Key) + len(held.Value)
	}
}
