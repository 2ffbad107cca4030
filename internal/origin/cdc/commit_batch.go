package cdc

import (
	"bytes"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
)

const (
	// A batch that reaches either size is committed.
	maxBatchChanges = 16 << 10
	maxBatchBytes   = 4 << 20
)

// commitBatch holds the changes of the store's next commit.
type commitBatch struct {
	changes []origin.Write
	// sources is parallel to changes.
	sources   []changeSource
	byteCount int
	// writes holds the writes through Lodestar among changes.
	writes []batchedWrite
	// lastIndexes maps each key of the first indexedCount changes to the index of its last one.
	lastIndexes  map[string]int
	indexedCount int
}

type batchedWrite struct {
	*Write
	changeIndex int
	existed     bool
}

func (b *commitBatch) addChange(change origin.Write, source changeSource) {
	b.changes, b.sources = append(b.changes, change), append(b.sources, source)
	b.byteCount += len(change.Key) + len(change.Value)
}

// addWrite makes the last change the outcome of write.
func (b *commitBatch) addWrite(write *Write, existed bool) {
	b.writes = append(b.writes, batchedWrite{write, len(b.changes) - 1, existed})
}

// findChange returns the last change of key, or nil.
func (b *commitBatch) findChange(key []byte) *origin.Write {
	if b.lastIndexes == nil {
		b.lastIndexes = map[string]int{}
	}
	for ; b.indexedCount < len(b.changes); b.indexedCount++ {
		b.lastIndexes[string(b.changes[b.indexedCount].Key)] = b.indexedCount
	}
	if index, isFound := b.lastIndexes[string(key)]; isFound {
		return &b.changes[index]
	}
	return nil
}

func (b *commitBatch) isFull() bool {
	return len(b.changes) >= maxBatchChanges || b.byteCount >= maxBatchBytes
}

// setOutcomes is called once the changes have their versions.
func (b *commitBatch) setOutcomes() {
	for _, write := range b.writes {
		change := &b.changes[write.changeIndex]
		if write.IsDelete && !change.IsDelete && write.hasDecodedValue.Load() {
			continue // A trigger has kept or restored the value.
		}
		outcome := &origin.Outcome{
			Status: wire.WriteSequenced, Version: change.Version, Index: change.Index, Existed: write.existed,
			IsRewritten: change.GetKind() != write.GetKind() || !bytes.Equal(change.Value, write.Value),
		}
		if outcome.IsRewritten {
			if outcome.RewrittenKind = change.GetKind(); write.ReturnsState {
				outcome.RewrittenValue = bytes.Clone(change.Value)
			}
		}
		write.outcome.Store(outcome)
	}
}

func (b *commitBatch) reset() {
	clear(b.changes)
	*b = commitBatch{changes: b.changes[:0], sources: b.sources[:0]}
}
