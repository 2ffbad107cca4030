package postgres

import (
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/connector/postgres/protocol"
	"example.com/lodestar/internal/origin"
)

// decodeListRow is decodeRow for a list family. It invalidates the list that the row leaves, and the one that it joins.
// The replica identity has all of the family's columns, so the change of any other costs neither a record nor a query.
func (b *binding) decodeListRow(t *transaction, row *protocol.RowMessage, owner *connector) (left, joined origin.Write) {
	addOnce(&t.observations.bindings, b)
	if b.indexes == nil || !row.IsInsert && len(row.OldTuple) == 0 {
		return left, joined
	}
	oldMatch, newMatch := b.matchTuples(t, row)
	row, _ = b.dropUnnamedTuples(row)
	hasKeys, value := b.loadTexts(row)
	if !hasKeys {
		addOnce(&t.observations.incompleteIDs, row.RelationID)
		return left, joined
	}
	b.VisitLabels(b.oldTexts, t.observations.addLabel)
	b.VisitLabels(b.newTexts, t.observations.addLabel)
	if oldMatch == mapping.True && newMatch == mapping.True && value != valueUnconverted && areKnownEqual(b.oldTexts, b.newTexts) {
		return left, joined
	}
	if len(b.newTexts) > 0 && owner.config.HasForeignShards() {
		owner.checkRowPlacement(b.Family, b.BuildKey(b.newTexts))
	}
	return b.buildListChange(b.oldTexts, oldMatch, owner), b.buildListChange(b.newTexts, newMatch, owner)
}

// buildListChange returns a nil Key if texts is empty, is outside the filter, or names no list of the shard.
func (b *binding) buildListChange(texts [][]byte, match mapping.Truth, owner *connector) origin.Write {
	if len(texts) == 0 || match == mapping.False {
		return origin.Write{}
	}
	if key := b.BuildKey(texts); owner.store.GetLogID().GetShard().ContainsKey(key) {
		return origin.Write{Key: key, IsInvalidation: true}
	}
	return origin.Write{}
}
