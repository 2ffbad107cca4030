package cdc

import (
	"errors"
	"iter"
	"slices"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// supersededSlotCount is the size of a table of hashes. A collision costs one read of the store.
const supersededSlotCount = 1 << 20

var errScanStopped = errors.New("the scan was stopped")

// largeTransaction is a transaction in the backlog. All of its changes are on disk.
type largeTransaction struct {
	*Transaction
	aborted abortedSet
	addedAt time.Time
	// firstIndex is past the records of every earlier change of its keys, and at or before those of its own and later ones.
	firstIndex keyspace.Index
	// supersededHashes marks the keys that may have such a record. It is nil if an earlier stream began the transaction.
	supersededHashes *[supersededSlotCount]bool

	nextChange func() (origin.Write, error, bool)
	stopScan   func()
}

// newLargeTransaction is called once the store has every earlier change.
func newLargeTransaction(h *History, t *Transaction, aborted abortedSet) (*largeTransaction, error) {
	if err := t.spillAll(); err != nil {
		return nil, err
	}
	large := &largeTransaction{Transaction: t, aborted: aborted, addedAt: h.scheduler.Now(), firstIndex: h.savedCursor.getFirstIndex(t.position)}
	if large.firstIndex == 0 {
		large.firstIndex, large.supersededHashes = h.store.GetCommitted()+1, new([supersededSlotCount]bool)
	}
	large.nextChange, large.stopScan = iter.Pull2(large.scanSpilled)
	return large, nil
}

func (t *largeTransaction) scanSpilled(yield func(origin.Write, error) bool) {
	err := t.spilled.scanChanges(0, keyspace.SlotCount-1, t.aborted.hasChange, func(change *taggedChange) error {
		if !yield(change.cloneWrite(), nil) {
			return errScanStopped
		}
		return nil
	})
	if err != nil && !errors.Is(err, errScanStopped) {
		yield(origin.Write{}, err)
	}
}

// takeChange returns the last state of the next key, or a nil Key after the last.
func (t *largeTransaction) takeChange() (origin.Write, error) {
	change, err, _ := t.nextChange()
	return change, err
}

// findChange returns the last state of key, or a nil Key if the transaction did not change it.
func (t *largeTransaction) findChange(key []byte) (origin.Write, error) {
	if !t.hasFamily(string(keyspace.GetFamily(key))) {
		return origin.Write{}, nil
	}
	return t.spilled.findChange(key, t.aborted.hasChange)
}

func (t *largeTransaction) hasFamily(name string) bool { return slices.Contains(t.families, name) }

func (t *largeTransaction) markSuperseded(key []byte) {
	if t.supersededHashes != nil {
		t.supersededHashes[keyspace.HashKey(key)%supersededSlotCount] = true
	}
}

func (t *largeTransaction) mayBeSuperseded(key []byte) bool {
	return t.supersededHashes == nil || t.supersededHashes[keyspace.HashKey(key)%supersededSlotCount]
}

func (t *largeTransaction) release() {
	t.stopScan()
	t.Transaction.release()
}
