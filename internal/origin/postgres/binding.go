package postgres

import (
	"bytes"
	"errors"
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/origin"
)

// errColumnsMoved ends a session, so that the next one compares tuples with the current catalogs.
var errColumnsMoved = errors.New("a mapped column has another index in its table's rows, as after DROP COLUMN")

// binding locates the columns of one family in a relation's tuples.
type binding struct {
	*family
	// indexes is parallel to the family's columns, or nil if the relation lacks one of them.
	indexes []int
	// hasMoved is set if indexes differs from the schema's. Either an earlier column
	// was dropped, or another column has taken the name of a mapped one.
	hasMoved bool
}

// bindRelation serves streams too: pgoutput describes a relation again whenever its view of it has changed.
func (d *decoder) bindRelation(relation *pglogrepl.RelationMessage) {
	var bindings []binding
	for _, f := range d.schema.ordered {
		if f.tableID != relation.RelationID {
			continue
		}
		bound := binding{family: f}
		for _, expected := range f.columns {
			index := slices.IndexFunc(relation.Columns, func(c *pglogrepl.RelationMessageColumn) bool {
				return c.Name == expected.Name && c.DataType == expected.Type
			})
			bound.indexes, bound.hasMoved = append(bound.indexes, index), bound.hasMoved || index != expected.tupleIndex
		}
		if slices.Contains(bound.indexes, -1) || f.isJSON && len(relation.Columns) != f.tupleSize {
			bound.indexes = nil
		}
		bindings = append(bindings, bound)
	}
	d.bindings[relation.RelationID] = bindings
}

// checkPartition finds partitions that were attached, or changed, only between two fingerprints.
// pgoutput names the root in a change, but describes the partition just before its first one.
func (d *decoder) checkPartition(rootID uint32) {
	partition := d.described
	if d.described = nil; partition == nil || partition.RelationID == rootID {
		return
	}
	expectedRootID, isMapped := d.schema.rootIDs[partition.RelationID]
	if (isMapped || len(d.bindings[rootID]) > 0) && (expectedRootID != rootID || partition.ReplicaIdentity != 'f') {
		d.current.gapCause = "table " + partition.RelationName + " had another parent or replica identity than in the catalogs"
	}
}

// addRow adds the change in d.row to the current transaction.
func (d *decoder) addRow() error {
	row, t := &d.row, d.current
	if d.checkPartition(row.relationID); d.isRepeated {
		return nil
	}
	d.metrics.decodedRows.Inc()
	for index := range d.bindings[row.relationID] {
		bound := &d.bindings[row.relationID][index]
		var isOldComplete, isNewComplete bool
		d.oldTexts, isOldComplete = bound.appendTexts(d.oldTexts[:0], row.oldTuple, nil)
		d.newTexts, isNewComplete = bound.appendTexts(d.newTexts[:0], row.newTuple, row.oldTuple)
		if !row.isOldTupleComplete || !isOldComplete || !isNewComplete {
			t.gapCause = "a change to " + bound.table + " lacks a mapped column or the old row"
			return nil
		}
		if bound.hasMoved {
			if t.hasMovedColumns = d.hasMarker; !d.hasMarker {
				t.gapCause = "a change to " + bound.table + " has a mapped column's name at another index than the catalogs"
			}
			return nil
		}
		if len(d.oldTexts) > 0 && (len(d.newTexts) == 0 || !isSameText(d.oldTexts[0], d.newTexts[0])) {
			t.addChange(origin.Write{Key: bound.buildKey(d.oldTexts[0]), IsDelete: true}, row.subtransactionID)
		}
		// A change of other columns has no record. A write through Lodestar gets a new version regardless.
		if len(d.newTexts) > 0 && (!slices.EqualFunc(d.oldTexts, d.newTexts, isSameText) ||
			t.write != nil && bytes.Equal(t.write.Key, bound.buildKey(d.newTexts[0]))) {
			t.addChange(bound.buildWrite(d.newTexts), row.subtransactionID)
		}
	}
	if t.byteCount >= maxTransactionBytes {
		return t.spillChanges(d.backend)
	}
	return nil
}

func isSameText(first, second []byte) bool {
	return (first == nil) == (second == nil) && bytes.Equal(first, second)
}

// appendTexts appends the family's columns of tuple, unless that is empty, and reports
// whether it has them all. An unchanged TOAST column is only in oldTuple.
func (b *binding) appendTexts(texts [][]byte, tuple, oldTuple []tupleColumn) ([][]byte, bool) {
	if len(tuple) == 0 || b.indexes == nil {
		return texts, len(tuple) == 0 && b.indexes != nil
	}
	for _, index := range b.indexes {
		current := tuple[index]
		if current.isUnchanged && len(oldTuple) > 0 {
			current = oldTuple[index]
		}
		if current.isUnchanged {
			return texts, false
		}
		texts = append(texts, current.text)
	}
	return texts, true
}
