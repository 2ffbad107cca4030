package gateway

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

const (
	copySlotCount = 1 << 16
	// A copy that is read is refreshed after copyRefreshAge, and none answers after copyLifetime.
	copyRefreshAge = 500 * time.Millisecond
	copyLifetime   = 2 * copyRefreshAge
	// A key is hot once it has had hotReadCount reads in one copyRefreshAge, with no other key's in its slot between them.
	hotReadCount      = 3
	copyOverheadBytes = 128
)

// hotCopy is a version that answers reads by its own age (I2). Only refreshAt changes.
type hotCopy struct {
	hash               keyspace.Hash
	refreshAt          atomic.Int64
	validAt, expiresAt clock.Instant
	key, value         []byte
	version            keyspace.Version
	exists             bool
}

func (c *hotCopy) countBytes() int { return copyOverheadBytes + len(c.key) + len(c.value) }

// copyTable is a direct-mapped table. A copy's version is at or past every version of its key that
// the gateway has returned (I5). It is safe for concurrent use, and findCopy takes no lock.
type copyTable struct {
	slots      [copySlotCount]copySlot
	limitBytes int
	// sweepIndex belongs to the only caller of sweepCopies.
	sweepIndex int
	// mutex guards usedBytes, and the stores to held and heldTag. Keys with different slots of the history share a copySlot.
	mutex     sync.Mutex
	usedBytes int
}

type copySlot struct {
	held atomic.Pointer[hotCopy]
	// heldTag is that of held, so that most misses do not load the copy.
	heldTag atomic.Uint32
	// candidate has 16 bits of the tag of the last key that missed here, 8 of the period, and 8 that count its
	// reads. Concurrent misses may count as one.
	candidate atomic.Uint32
}

func getTag(hash keyspace.Hash) uint32 { return uint32(hash >> 32) }

func (t *copyTable) findCopy(hash keyspace.Hash, key []byte) *hotCopy {
	slot := &t.slots[hash%copySlotCount]
	if slot.heldTag.Load() != getTag(hash) {
		return nil
	}
	if held := slot.held.Load(); held != nil && bytes.Equal(held.key, key) {
		return held
	}
	return nil
}

// countMiss records a read that no copy answered, and reports whether its key is hot.
func (t *copyTable) countMiss(now clock.Instant, hash keyspace.Hash) bool {
	candidate, unread := &t.slots[hash%copySlotCount].candidate, getTag(hash)<<16|uint32(uint8(now/clock.Instant(copyRefreshAge)))<<8
	readCount := candidate.Load() - unread
	if readCount > hotReadCount {
		readCount = 0
	}
	if readCount < hotReadCount {
		candidate.Store(unread + readCount + 1)
	}
	return readCount+1 >= hotReadCount
}

// putCopy empties the slot of candidate, and stores candidate if it fits. Its version was current at validAt.
func (t *copyTable) putCopy(now, validAt clock.Instant, candidate *hotCopy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeCopyLocked(candidate.hash)
	if t.usedBytes+candidate.countBytes() > t.limitBytes {
		return
	}
	candidate.validAt = validAt
	candidate.expiresAt = min(now.Add(copyLifetime), validAt.Add(clock.FreshnessBound))
	candidate.refreshAt.Store(int64(min(now.Add(copyRefreshAge), candidate.expiresAt)))
	t.usedBytes += candidate.countBytes()
	slot := &t.slots[candidate.hash%copySlotCount]
	slot.held.Store(candidate)
	slot.heldTag.Store(getTag(candidate.hash))
}

func (t *copyTable) removeCopy(hash keyspace.Hash) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeCopyLocked(hash)
}

func (t *copyTable) removeCopyLocked(hash keyspace.Hash) {
	if held := t.slots[hash%copySlotCount].held.Swap(nil); held != nil {
		t.usedBytes -= held.countBytes()
	}
}

// sweepCopies frees the expired copies in the next part of the table.
func (t *copyTable) sweepCopies(now clock.Instant) {
	for range copySlotCount / 16 {
		t.sweepIndex = (t.sweepIndex + 1) % copySlotCount
		if held := t.slots[t.sweepIndex].held.Load(); held != nil && now >= held.expiresAt {
			t.removeCopy(held.hash)
		}
	}
}
