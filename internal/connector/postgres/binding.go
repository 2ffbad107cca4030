package postgres

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/connector/postgres/protocol"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// identityFlag marks the columns of the replica identity in a Relation message.
const identityFlag = 1

// binding locates the fields of one family in a relation's tuples, by their names.
type binding struct {
	*mapping.Family
	published *cdc.Family
	filterBinding
	// indexes is parallel to AllFields, or nil if the relation lacks one of them. It has -1 for a generated column that is not published.
	indexes []int
	// sendsAddedDefaults is false if a NULL in a tuple can stand for a default that ADD COLUMN set.
	sendsAddedDefaults bool
	// These are reused for each row.
	oldTexts, newTexts [][]byte
}

// bindingTable holds the bindings of one stream.
type bindingTable struct {
	relations map[uint32]*pglogrepl.RelationMessage
	// byRelation caches the bindings of relations to families.
	byRelation map[uint32][]*binding
	families   *cdc.Families
	// sendsAddedDefaults holds for tables without partitions. The server converts a partition's tuples by other code.
	sendsAddedDefaults bool
}

// sendsAddedDefaults reports whether a server_version is known to send the defaults of the columns that a stored row predates.
func sendsAddedDefaults(version string) bool {
	var major, minor int
	_, _ = fmt.Sscanf(version, "%d.%d", &major, &minor) // A prerelease has no minor version.
	return major >= 17 || major == 16 && minor >= 2 || major == 15 && minor >= 6
}

// setRelation serves streamed transactions too: pgoutput describes a relation again whenever its view of it has changed.
func (t *bindingTable) setRelation(relation *pglogrepl.RelationMessage) {
	t.relations[relation.RelationID] = relation
	delete(t.byRelation, relation.RelationID)
}

func (t *bindingTable) getBindings(relationID uint32, families *cdc.Families) []*binding {
	if t.families != families {
		t.families, t.byRelation = families, map[uint32][]*binding{}
	}
	bindings, isCached := t.byRelation[relationID]
	if isCached {
		return bindings
	}
	for _, published := range *families {
		if family := getMapping(published); family != nil && family.Table.ID == relationID {
			bindings = append(bindings, &binding{
				Family: family, published: published, indexes: findTupleIndexes(family, t.relations[relationID]), sendsAddedDefaults: t.sendsAddedDefaults && !family.Table.IsPartitioned(),
				filterBinding: newFilterBinding(family, t.relations[relationID]),
			})
		}
	}
	t.byRelation[relationID] = bindings
	return bindings
}

func findTupleIndexes(family *mapping.Family, relation *pglogrepl.RelationMessage) (indexes []int) {
	for _, field := range family.AllFields {
		index := slices.IndexFunc(relation.Columns, func(c *pglogrepl.RelationMessageColumn) bool {
			return c.Name == field.Name && c.DataType == field.TypeID
		})
		if field.TupleIndex < 0 {
			index = -1
		} else if index < 0 {
			return nil
		}
		indexes = append(indexes, index)
	}
	return indexes
}

// decodeRow returns the family's part of a change of t. Either result has a nil Key if there is none, or if it belongs to another shard.
//
// The old tuple is absent if an update kept the replica identity. Its NULLs are unreliable: they also
// stand for the columns outside the identity and, in some releases, for a default that ADD COLUMN set.
func (b *binding) decodeRow(t *transaction, row *protocol.RowMessage, owner *connector) (removed, added origin.Write) {
	addOnce(&t.observations.bindings, b)
	if b.indexes == nil {
		return removed, added
	}
	oldMatch, newMatch := b.matchTuples(t, row)
	row, hasUnnamedOldKey := b.dropUnnamedTuples(row)
	hasKeys, value := b.loadTexts(row)
	if hasUnnamedOldKey {
		oldMatch = mapping.False // The row has not provided the new key.
	}
	if !hasKeys {
		addOnce(&t.observations.incompleteIDs, row.RelationID)
		return removed, added
	}
	b.VisitLabels(b.oldTexts, t.observations.addLabel)
	b.VisitLabels(b.newTexts, t.observations.addLabel)
	keyCount := len(b.GetKeyFields())
	isKeyRemoved := len(b.oldTexts) > 0 && (len(b.newTexts) == 0 || !areKnownEqual(b.oldTexts[:keyCount], b.newTexts[:keyCount]))
	if len(b.newTexts) > 0 && owner.config.HasForeignShards() {
		owner.checkRowPlacement(b.Family, b.BuildKey(b.newTexts))
	}
	shard := owner.store.GetLogID().GetShard()
	isInShard := func(texts [][]byte) bool { return shard.IsWhole() || shard.ContainsKey(b.BuildKey(texts)) }
	if isKeyRemoved && isInShard(b.oldTexts) {
		removed = b.buildRemoval(b.oldTexts, oldMatch)
	}
	if len(b.newTexts) == 0 || !isInShard(b.newTexts) {
		return removed, added
	}
	if newMatch == mapping.False {
		if !isKeyRemoved {
			added = b.buildRemoval(b.newTexts, oldMatch)
		}
		return removed, added
	}
	isUnchanged := value != valueUnconverted && areKnownEqual(b.oldTexts, b.newTexts) || !isKeyRemoved && value == valueOmitted && len(b.GetValueFields()) == 1
	isUnchanged = isUnchanged && oldMatch == mapping.True && newMatch == mapping.True
	var write *cdc.Write
	if t.HasWrites() {
		write = t.FindWrite(b.BuildKey(b.newTexts))
	}
	isWrittenKey := write != nil
	if isWrittenKey && b.hasValue(row) {
		write.RecordValue()
	}
	switch {
	case isUnchanged && !isWrittenKey:
		// Only a write through Lodestar gets a new version regardless.
	case value == valueKnown && newMatch == mapping.True:
		added = b.BuildWrite(b.newTexts)
	default:
		added = origin.Write{Key: b.BuildKey(b.newTexts), IsInvalidation: true}
	}
	return removed, added
}

// hasValue is false if the value column of the new tuple is NULL.
func (b *binding) hasValue(row *protocol.RowMessage) bool {
	tupleIndex := b.indexes[len(b.Fields)-1]
	if b.Settings.ValueColumn == "" || tupleIndex < 0 {
		return true
	}
	column := &row.NewTuple[tupleIndex]
	return column.Text != nil || column.IsUnchanged || column.IsSkipped
}

// isNullAmbiguous reports whether a NULL of field in a tuple can stand for a default that ADD COLUMN set.
func (b *binding) isNullAmbiguous(field *mapping.Field) bool {
	return field.HasAddedDefault && !b.sendsAddedDefaults
}

// dropUnnamedTuples returns row without each tuple whose key was skipped for its size, and which no client can therefore name.
func (b *binding) dropUnnamedTuples(row *protocol.RowMessage) (_ *protocol.RowMessage, isOldDropped bool) {
	isNewDropped := false
	keyFields := b.GetKeyFields()
	for fieldIndex, tupleIndex := range b.indexes[:len(keyFields)] {
		field := &keyFields[fieldIndex]
		isOldSkipped := len(row.OldTuple) > 0 && row.OldTuple[tupleIndex].IsSkippedKey(field)
		isNewSkipped := len(row.NewTuple) > 0 && (row.NewTuple[tupleIndex].IsSkippedKey(field) || isOldSkipped && row.NewTuple[tupleIndex].IsUnchanged)
		isOldDropped, isNewDropped = isOldDropped || isOldSkipped, isNewDropped || isNewSkipped
	}
	if !isOldDropped && !isNewDropped {
		return row, false
	}
	named := *row
	if isOldDropped {
		named.OldTuple = nil
	}
	if isNewDropped {
		named.NewTuple = nil
	}
	return &named, isOldDropped
}

func areKnownEqual(oldTexts, newTexts [][]byte) bool {
	return slices.EqualFunc(oldTexts, newTexts, func(first, second []byte) bool { return first != nil && second != nil && bytes.Equal(first, second) })
}

// valueState says how much of a row's new value its tuples hold. A later one overrides an earlier one.
type valueState int

const (
	valueKnown valueState = iota
	// valueOmitted: the new tuple omits an unchanged TOAST value that the old one lacks too.
	valueOmitted
	// valueUnconverted: a column was skipped or is not published, is in a binary format that the origin cannot convert, or its NULL may stand for a default.
	valueUnconverted
)

// loadTexts sets oldTexts and newTexts to the fields of the row's tuples.
func (b *binding) loadTexts(row *protocol.RowMessage) (hasKeys bool, value valueState) {
	b.oldTexts, b.newTexts = b.oldTexts[:0], b.newTexts[:0]
	hasKeys = true
	for fieldIndex, tupleIndex := range b.indexes[:len(b.Fields)] {
		field, isKey := &b.Fields[fieldIndex], fieldIndex < len(b.GetKeyFields())
		if tupleIndex < 0 {
			b.oldTexts, b.newTexts, value = appendNullFor(row.OldTuple, b.oldTexts), appendNullFor(row.NewTuple, b.newTexts), valueUnconverted
			continue
		}
		isNullAmbiguous := b.isNullAmbiguous(field)
		var oldText []byte
		if len(row.OldTuple) > 0 {
			old := &row.OldTuple[tupleIndex]
			var isConverted bool
			oldText, isConverted = old.GetFieldText(field, isKey)
			b.oldTexts = append(b.oldTexts, oldText)
			if isKey && old.IsSkipped {
				value = valueUnconverted
			}
			if isKey && oldText == nil && (!isConverted || old.IsUnchanged || field.IsNotNull || isNullAmbiguous) {
				hasKeys = false
			}
		}
		if len(row.NewTuple) == 0 {
			continue
		}
		text, state := getNewText(&row.NewTuple[tupleIndex], field, isKey, oldText)
		if text == nil && state == valueKnown && isNullAmbiguous {
			state = valueUnconverted
		}
		b.newTexts = append(b.newTexts, text)
		hasKeys = hasKeys && (state == valueKnown || !isKey)
		if value = max(value, state); row.NewTuple[tupleIndex].IsSkipped {
			value = valueUnconverted // A JSON value can hold the key with all of its padding.
		}
	}
	return hasKeys, value
}

// appendNullFor appends nil to texts, unless the change has no such tuple.
func appendNullFor(tuple []protocol.TupleColumn, texts [][]byte) [][]byte {
	if len(tuple) == 0 {
		return texts
	}
	return append(texts, nil)
}

func getNewText(c *protocol.TupleColumn, field *mapping.Field, isKey bool, oldText []byte) ([]byte, valueState) {
	switch text, isConverted := c.GetFieldText(field, isKey); {
	case !isConverted:
		return nil, valueUnconverted
	case !c.IsUnchanged:
		return text, valueKnown
	case oldText == nil:
		return nil, valueOmitted
	default:
		return oldText, valueKnown
	}
}
