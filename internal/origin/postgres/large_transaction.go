package postgres

import (
	"errors"
	"iter"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

// overtakenSlotCount is the size of a table of hashes. A collision costs one read of the store.
const overtakenSlotCount = 1 << 20

var errScanStopped = errors.New("the scan was stopped")

// largeTransaction is a transaction in the backlog. All of its changes are on disk.
type largeTransaction struct {
	*transaction
	aborted abortedSet
	addedAt time.Time
	// firstIndex is past the records of every earlier change of its keys, and at or before those of its own and later ones.
	firstIndex keyspace.Index
	// overtakenHashes marks the keys that may have such a record. It is nil if an earlier stream began the transaction.
	overtakenHashes *[overtakenSlotCount]bool

	nextChange func() (origin.Write, error, bool)
	stopScan   func()
}

// newLargeTransaction takes a savedFirstIndex of 0 unless an earlier stream began t. The store has every earlier change.
func newLargeTransaction(b *backend, t *transaction, aborted abortedSet, savedFirstIndex keyspace.Index) (*largeTransaction, error) {
	if err := t.spillAll(b); err != nil {
		return nil, err
	}
	large := &largeTransaction{transaction: t, aborted: aborted, addedAt: time.Now(), firstIndex: savedFirstIndex}
	if savedFirstIndex == 0 {
		large.firstIndex, large.overtakenHashes = b.GetCommitted()+1, new([overtakenSlotCount]bool)
	}
	large.nextChange, large.stopScan = iter.Pull2(large.scanSpilled)
	return large, nil
}

func (t *largeTransaction) scanSpilled(yield func(origin.Write, error) bool) {
	err := t.spilled.scanWrites(0, keyspace.SlotCount-1, t.aborted.hasChange, func(change origin.Write) error {
		if !yield(cloneWrite(change), nil) {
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
	return t.spilled.findWrite(key, t.aborted.hasChange)
}

func (t *largeTransaction) hasFamily(name string) bool {
	return slices.ContainsFunc(t.evidence.bindings, func(b *binding) bool { return b.Settings.GetFamily() == name })
}

func (t *largeTransaction) markOvertaken(key []byte) {
	if t.overtakenHashes != nil {
		t.overtakenHashes[keyspace.HashKey(key)%overtakenSlotCount] = true
	}
}

func (t *largeTransaction) mayBeOvertaken(key []byte) bool {
	return t.overtakenHashes == nil || t.overtakenHashes[keyspace.HashKey(key)%overtakenSlotCount]
}

func (t *largeTransaction) isOverdue() bool { return time.Since(t.addedAt) >= clock.FreshnessBound }

func (t *largeTransaction) release() {
	t.stopScan()
	t.transaction.release()
}
