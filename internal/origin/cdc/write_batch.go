package cdc

import (
	"cmp"
	"math"
	"slices"

	"example.com/lodestar/internal/origin"
)

// writeBatch is the part of a Transaction that has several writes. Each of them is applied, in the order of their IDs, as if it had been committed alone.
// A function that a statement calls, such as that of a constraint, can change other rows, also repeatedly or in a subtransaction.
type writeBatch struct {
	// current holds the writes of the last statement by their keys.
	current map[string]*Write
	// writes is parallel to the transaction's changes. It has nil for a key that the statement did not write.
	writes []*Write
	// statementStarts holds the index in writes of each statement's first change.
	statementStarts []int
}

// BeginBatchStatement says that the next changes are those of the session's writes ids, which are sets of distinct rows.
// It replaces SetWrite for a transaction that applies several writes, and that runs no trigger.
func (t *Transaction) BeginBatchStatement(ids []uint64) {
	if t.batch == nil {
		t.batch = new(writeBatch)
	}
	t.batch.statementStarts = append(t.batch.statementStarts, len(t.batch.writes))
	t.batch.current = make(map[string]*Write, len(ids))
	for _, id := range ids {
		if write := t.sink.session.writes.findWrite(id); write != nil {
			t.batch.current[string(write.Key)] = write
		}
	}
}

// HasWrites reports whether FindWrite can have a result.
func (t *Transaction) HasWrites() bool { return t.write != nil || t.batch != nil }

// FindWrite returns the write to which the next change of key belongs, or nil.
func (t *Transaction) FindWrite(key []byte) *Write {
	if t.batch != nil {
		return t.batch.current[string(key)]
	}
	if t.write != nil && string(t.write.Key) == string(key) {
		return t.write
	}
	return nil
}

// addBatchChange keeps no further value from the size at which another transaction moves to disk, where only each key's last state remains.
func (t *Transaction) addBatchChange(change origin.Write, subtransactionID TransactionID) {
	if t.spillBytes != 0 && t.byteCount >= t.spillBytes && !change.IsDelete {
		change = origin.Write{Key: change.Key, IsInvalidation: true}
	}
	t.changes, t.batch.writes = append(t.changes, tagChange(&change, uint64(subtransactionID))), append(t.batch.writes, t.FindWrite(change.Key))
	t.byteCount += len(change.Key) + len(change.Value) + changeOverheadBytes
}

// scanWrittenChanges is scanChanges, with the write of each change or nil.
func (t *Transaction) scanWrittenChanges(aborted abortedSet, visit func(origin.Write, *Write) error) error {
	if t.batch == nil {
		return t.scanChanges(aborted, func(change origin.Write) error { return visit(change, t.FindWrite(change.Key)) })
	}
	for _, index := range t.orderBatchChanges(t.findFinalChanges(aborted)) {
		if err := visit(t.changes[index].buildWrite(), t.batch.writes[index]); err != nil {
			return err
		}
	}
	return nil
}

// orderBatchChanges returns the indexes of the final changes in the order of their writes, which a batch's statements keep only for each row.
// A change without a write precedes its key's next change that has one, and otherwise follows all writes.
func (t *Transaction) orderBatchChanges(isFinal []bool) (indexes []int) {
	ranks, nextRanks := make([]uint64, len(t.changes)), make(map[string]uint64, len(t.changes))
	for index := len(t.changes) - 1; index >= 0; index-- {
		if !isFinal[index] {
			continue
		}
		key := string(t.changes[index].key)
		if ranks[index] = cmp.Or(nextRanks[key], math.MaxUint64); t.batch.writes[index] != nil {
			ranks[index] = min(ranks[index], t.batch.writes[index].ID)
		}
		nextRanks[key], indexes = ranks[index], append(indexes, index)
	}
	slices.SortFunc(indexes, func(first, second int) int { return cmp.Or(cmp.Compare(ranks[first], ranks[second]), first-second) })
	return indexes
}

// findFinalChanges returns whether each change of a batch is the last of its key in its statement, of those that were not rolled back.
func (t *Transaction) findFinalChanges(aborted abortedSet) []bool {
	isFinal, end := make([]bool, len(t.changes)), len(t.changes)
	for _, start := range slices.Backward(t.batch.statementStarts) {
		finalKeys := make(map[string]bool, end-start)
		for ; end > start; end-- {
			if change := &t.changes[end-1]; !finalKeys[string(change.key)] && !aborted.hasChange(change) {
				isFinal[end-1], finalKeys[string(change.key)] = true, true
			}
		}
	}
	return isFinal
}
