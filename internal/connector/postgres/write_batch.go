package postgres

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

const (
	// Fewer than minBatchWrites are faster alone, without a round trip for their commit.
	minBatchWrites = 8
	// maxBatchWrites and maxBatchBytes bound the rows that a transaction locks, and the work that an error repeats.
	maxBatchWrites = 2048
	maxBatchBytes  = 1 << 20
	// maxBatchRounds bounds the writes of one row, each of which visits the row's earlier versions in the transaction.
	maxBatchRounds = 128
)

// batchSeries is consecutive batches that run at once. It does no I/O.
type batchSeries struct {
	batches []*writeBatch
	// families holds those of all batches, because the writes of a later one can run before those of an earlier one.
	families []*mapping.Family
	rows     map[string]*batchedRow
	// freeLockCount is how many more relations the batches may lock together.
	freeLockCount int
}

// batchedRow counts the writes of a row in the last batch that has any.
type batchedRow struct {
	batch      *writeBatch
	roundCount int
	// isShared is set if an earlier batch has the row too.
	isShared bool
}

// writeBatch is consecutive writes for one transaction.
type writeBatch struct {
	// writeCount includes the rejected writes, which are in no statement.
	writeCount, acceptedCount, byteCount int
	// statements is in the order of their rounds. Those of the shared rows follow the first unsharedCount.
	statements    []*batchStatement
	unsharedCount int
	tableIDs      []uint32
}

// batchStatement holds writes of one template. Round n has the nth write of each row.
type batchStatement struct {
	statementKey
	writes []*pendingWrite
}

type statementKey struct {
	template *writeTemplate
	round    int
	isShared bool
}

func (k *statementKey) getRank() int {
	if k.isShared {
		return maxBatchRounds + k.round
	}
	return k.round
}

// buildSeries returns up to batchCount batches that start writes, each of minBatchWrites to limit. Together they lock at most maxLockCount relations.
func buildSeries(writes []*pendingWrite, batchCount, limit, maxLockCount int) *batchSeries {
	s := &batchSeries{rows: make(map[string]*batchedRow, min(len(writes), batchCount*limit)), freeLockCount: maxLockCount}
	for len(s.batches) < batchCount {
		batch := s.buildBatch(writes, limit)
		if batch.acceptedCount < minBatchWrites {
			break
		}
		s.batches, writes = append(s.batches, batch), writes[batch.writeCount:]
	}
	return s
}

// buildBatch returns the longest batch of up to limit writes that starts writes.
func (s *batchSeries) buildBatch(writes []*pendingWrite, limit int) *writeBatch {
	b, statements := new(writeBatch), map[statementKey]*batchStatement{}
	for ; b.writeCount < len(writes) && b.acceptedCount < limit && b.byteCount < maxBatchBytes; b.writeCount++ {
		write := writes[b.writeCount]
		if write.IsRejected() {
			continue
		}
		if !write.isBatchable || !s.reserveLocks(b, write) || !s.addFamily(write.family) {
			break
		}
		row := s.rows[write.rowID]
		if row == nil || row.batch != b {
			row = &batchedRow{batch: b, isShared: row != nil}
			s.rows[write.rowID] = row
		}
		if row.roundCount == maxBatchRounds {
			break
		}
		key := statementKey{write.template, row.roundCount, row.isShared}
		statement := statements[key]
		if statement == nil {
			statement = &batchStatement{statementKey: key}
			if statements[key], b.statements = statement, append(b.statements, statement); !key.isShared {
				b.unsharedCount++
			}
		}
		statement.writes, row.roundCount = append(statement.writes, write), row.roundCount+1
		b.acceptedCount, b.byteCount = b.acceptedCount+1, b.byteCount+len(write.Key)+len(write.Value)
	}
	slices.SortStableFunc(b.statements, func(first, second *batchStatement) int { return cmp.Compare(first.getRank(), second.getRank()) })
	return b
}

// reserveLocks returns false if the series would lock too many relations with the table of write in b. Each connection's locks take their own entries.
func (s *batchSeries) reserveLocks(b *writeBatch, write *pendingWrite) bool {
	if slices.Contains(b.tableIDs, write.family.Table.ID) {
		return true
	}
	if write.batchLockCount > s.freeLockCount {
		return false
	}
	b.tableIDs, s.freeLockCount = append(b.tableIDs, write.family.Table.ID), s.freeLockCount-write.batchLockCount
	return true
}

// addFamily returns false if the series could not tell which writes of family share a row with its others.
func (s *batchSeries) addFamily(family *mapping.Family) bool {
	if slices.Contains(s.families, family) {
		return true
	}
	for _, other := range s.families {
		isSameTable := other.Table.ID == family.Table.ID
		if isSameTable && !other.HasSameKeyColumns(family) || !isSameTable && (other.Table.FindMember(family.Table.ID) != nil || family.Table.FindMember(other.Table.ID) != nil) {
			return false
		}
	}
	s.families = append(s.families, family)
	return true
}

// buildRowID returns the table's ID and the key's arguments, none of which has a zero byte.
func (w *pendingWrite) buildRowID() string {
	var storage [64]byte
	id := binary.BigEndian.AppendUint32(storage[:0], w.family.Table.ID)
	for _, argument := range w.getKeyArguments() {
		id = append(append(id, argument...), 0)
	}
	return string(id)
}
