package postgres

import (
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/connector/postgres/protocol"
	"example.com/lodestar/internal/origin"
)

var skippedText, unknownText = []byte(mapping.SkippedText), []byte(mapping.UnknownText)

// filterBinding is the part of a binding that evaluates the family's filter. Its slices are parallel to AllFields.
type filterBinding struct {
	// isInIdentity is set for each field whose old value every change of the relation shows.
	isInIdentity []bool
	// These are reused for each row.
	oldFilterTexts, newFilterTexts [][]byte
}

func newFilterBinding(family *mapping.Family, relation *pglogrepl.RelationMessage) filterBinding {
	count := len(family.AllFields)
	b := filterBinding{make([]bool, count), make([][]byte, count), make([][]byte, count)}
	for index, field := range family.AllFields {
		// A partition need not have the identity of its root. rowSource.fitsFamily checks it for the required columns.
		b.isInIdentity[index] = slices.Contains(family.ListIdentityColumns(), field.Name) || !family.Table.IsPartitioned() && hasIdentityColumn(relation, field.Name)
	}
	return b
}

func hasIdentityColumn(relation *pglogrepl.RelationMessage, name string) bool {
	return slices.ContainsFunc(relation.Columns, func(c *pglogrepl.RelationMessageColumn) bool { return c.Name == name && c.Flags&identityFlag != 0 })
}

// matchTuples reports whether the row belonged to the family before and after a change of t. A row that does not exist belongs to none.
func (b *binding) matchTuples(t *transaction, row *protocol.RowMessage) (oldMatch, newMatch mapping.Truth) {
	if b.HasFilter() {
		for _, fieldIndex := range b.ListFilterIndexes() {
			b.oldFilterTexts[fieldIndex], b.newFilterTexts[fieldIndex] = b.getFilterTexts(row, fieldIndex)
		}
		b.VisitLabels(b.oldFilterTexts, t.observations.addLabel)
		b.VisitLabels(b.newFilterTexts, t.observations.addLabel)
	}
	if !row.IsInsert {
		oldMatch = b.MatchFilter(b.oldFilterTexts)
	}
	if len(row.NewTuple) > 0 {
		newMatch = b.MatchFilter(b.newFilterTexts)
	}
	return oldMatch, newMatch
}

// getFilterTexts returns a placeholder for each text that row does not show.
func (b *binding) getFilterTexts(row *protocol.RowMessage, fieldIndex int) (oldText, newText []byte) {
	field, tupleIndex := &b.AllFields[fieldIndex], b.indexes[fieldIndex]
	getText := func(tuple []protocol.TupleColumn, isNullReliable bool) []byte {
		if len(tuple) == 0 || tupleIndex < 0 {
			return unknownText
		}
		switch text, isConverted := tuple[tupleIndex].GetText(field); {
		case !isConverted || tuple[tupleIndex].IsUnchanged:
			return skippedText
		case text == nil && (!isNullReliable || b.isNullAmbiguous(field)):
			return unknownText
		default:
			return text
		}
	}
	oldText, newText = getText(row.OldTuple, b.isInIdentity[fieldIndex]), getText(row.NewTuple, true)
	isUnchanged := tupleIndex >= 0 && len(row.NewTuple) > 0 && row.NewTuple[tupleIndex].IsUnchanged
	switch {
	case isUnchanged && oldText != nil && !mapping.IsPlaceholder(oldText):
		return oldText, oldText
	case isUnchanged || len(row.OldTuple) == 0 && b.isInIdentity[fieldIndex]:
		return newText, newText
	default:
		return oldText, newText
	}
}

// buildRemoval returns the change of the key in texts, which a row no longer provides. oldMatch says whether it did.
func (b *binding) buildRemoval(texts [][]byte, oldMatch mapping.Truth) origin.Write {
	switch {
	case oldMatch == mapping.False:
		return origin.Write{}
	case oldMatch == mapping.Unknown && b.SharesKeys():
		return origin.Write{Key: b.BuildKey(texts), IsInvalidation: true} // Another row may provide the key.
	default:
		return origin.Write{Key: b.BuildKey(texts), IsDelete: true}
	}
}
