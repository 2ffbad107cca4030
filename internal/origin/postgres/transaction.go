package postgres

import (
	"bytes"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	// maxTransactionBytes is the size from which a transaction's changes move to disk.
	maxTransactionBytes = 16 << 20
	// changeOverheadBytes estimates the memory of a change besides its key and value.
	changeOverheadBytes = 160
	// maxUnindexedChanges is the count up to which a linear search beats a map.
	maxUnindexedChanges = 8
)

// transaction is one decoded commit. It keeps only the last state of each key,
// since no query ever saw the earlier ones.
type transaction struct {
	position
	id transactionID

	changes    []origin.Write
	indexByKey map[string]int
	byteCount  int
	// spilled, unless nil, holds the changes that precede changes.
	spilled *scratch

	// marker and write are set for the session's own transactions.
	marker *marker
	write  *pendingWrite
	// gapCause, unless empty, says why the changes are incomplete.
	gapCause string
	// hasMovedColumns is set if the session's schema cannot decode the changes, and a newer one may.
	hasMovedColumns bool
}

func getChangeBytes(change *origin.Write) int {
	return len(change.Key) + len(change.Value) + changeOverheadBytes
}

func (t *transaction) findChange(key []byte) (int, bool) {
	if t.indexByKey != nil {
		index, isFound := t.indexByKey[string(key)]
		return index, isFound
	}
	for index := range t.changes {
		if bytes.Equal(t.changes[index].Key, key) {
			return index, true
		}
	}
	return 0, false
}

func (t *transaction) addChange(b *backend, change origin.Write) (err error) {
	if change.Key == nil {
		return nil
	}
	t.byteCount += getChangeBytes(&change)
	if index, isFound := t.findChange(change.Key); isFound {
		t.byteCount -= getChangeBytes(&t.changes[index])
		t.changes[index] = change
		return nil
	}
	if t.changes = append(t.changes, change); len(t.changes) > maxUnindexedChanges {
		if t.indexByKey == nil {
			t.indexByKey = map[string]int{}
		}
		for index := len(t.indexByKey); index < len(t.changes); index++ {
			t.indexByKey[string(t.changes[index].Key)] = index
		}
	}
	if t.byteCount < maxTransactionBytes {
		return nil
	}
	if t.spilled == nil {
		if t.spilled, err = b.openScratch(); err != nil {
			return err
		}
	}
	return t.spillChanges()
}

func (t *transaction) spillChanges() error {
	err := t.spilled.addWrites(t.changes)
	t.changes, t.indexByKey, t.byteCount = nil, nil, 0
	return err
}

// scanChanges visits the last state of each key. visit may retain it.
func (t *transaction) scanChanges(visit func(origin.Write) error) error {
	if t.spilled == nil {
		for _, change := range t.changes {
			if err := visit(change); err != nil {
				return err
			}
		}
		return nil
	}
	if err := t.spillChanges(); err != nil {
		return err
	}
	return t.spilled.scanWrites(0, keyspace.SlotCount-1, func(change origin.Write) error {
		change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
		return visit(change)
	})
}

// release frees the transaction's disk space.
func (t *transaction) release() {
	if t != nil && t.spilled != nil {
		t.spilled.remove()
		t.spilled = nil
	}
}
