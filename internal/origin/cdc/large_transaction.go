package cdc

import (
	"errors"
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
	// supersededHashes marks the keys that may have such a record. If it is nil, as when an earlier stream began the transaction, each may.
	supersededHashes *[supersededSlotCount]bool
	// lastKey is that of the last change that takeChanges has visited. An open iterator would pin the memory and files of other transactions.
	lastKey []byte
}

// newLargeTransaction is called once the store has every earlier change. backlogIndex is the index of t in the backlog.
func newLargeTransaction(h *History, t *Transaction, aborted abortedSet, backlogIndex int) (*largeTransaction, error) {
	if err := t.spillAll(); err != nil {
		return nil, err
	}
	large := &largeTransaction{Transaction: t, aborted: aborted, addedAt: h.scheduler.Now(), firstIndex: h.savedCursor.getFirstIndex(t.position)}
	if large.firstIndex == 0 {
		large.firstIndex = h.store.GetCommitted() + 1
		// Any number of invisible transactions can enter the backlog together.
		if backlogIndex <= maxBacklogTransactions {
			large.supersededHashes = new([supersededSlotCount]bool)
		}
	}
	return large, nil
}

// takeChanges visits the last state of each next key, until visit returns errScanStopped. It reports whether no key was left for that.
func (t *largeTransaction) takeChanges(visit func(origin.Write) error) (isComplete bool, _ error) {
	err := t.spilled.scanChangesAfter(t.lastKey, t.aborted.hasChange, func(change *taggedChange) error {
		write := change.cloneWrite()
		t.lastKey = write.Key
		return visit(write)
	})
	if errors.Is(err, errScanStopped) {
		return false, nil
	}
	return err == nil, err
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
