package postgres

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/postgres/mapping"
	"example.com/lodestar/internal/origin/rowstore"
)

var errGenerationEnded = errors.New("a gap occurred in the changes of the key's table")

// generation is a stretch of one family's history without a gap. The row store has
// every key that changed during it, except for pruned tombstones. Any other key still has the
// value with which the generation began, so the database may be read for it at any time.
type generation struct {
	// baseIndex is at or past the last record that discarded the previous generation, or 0.
	baseIndex keyspace.Index
	// startLSN is past the commit of every transaction that precedes the generation.
	startLSN pglogrepl.LSN
}

// Code implements wire.Coder.
func (g *generation) Code(c *wire.Codec) {
	wire.Int(c, &g.baseIndex)
	wire.Int(c, &g.startLSN)
}

// hasRow reports whether row is from the generation. The store keeps the rows of a family's earlier ones.
func (g *generation) hasRow(row *origin.Row) bool { return row.Index > g.baseIndex }

// buildBaseRow returns the row of a key that has not changed during the generation.
func (g *generation) buildBaseRow(state *origin.Write) origin.Row {
	row := origin.Row{Kind: state.GetKind(), Value: state.Value, Index: g.baseIndex, Version: rowstore.GetVersion(g.baseIndex)}
	if state.IsDelete && g.baseIndex == 0 {
		row.Version = 0 // never written
	}
	return row
}

// familyView is the published state of one family.
type familyView struct {
	// Family is nil if the family's changes are not decoded.
	*mapping.Family
	// epoch changes when decoding of the family starts anew.
	epoch uint64
	// generation is valid if failure is nil or isSuspended is set.
	generation  generation
	horizon     pruneHorizon
	failure     error
	isSuspended bool
}

// familyViews is keyed by the families' names. It is immutable.
type familyViews map[string]*familyView

// findReadable returns the family of key, or the reason for which it cannot be read or written.
func (v familyViews) findReadable(key []byte) (*familyView, error) {
	view := v[string(keyspace.GetFamily(key))]
	if view == nil {
		return nil, fmt.Errorf("%w %q, expected one of the families %q; lodestar reload adds a new one of origin.postgres.tables",
			origin.ErrInvalidKey, key, slices.Sorted(maps.Keys(v)))
	}
	return view, view.failure
}

// getFollowed returns the view of family if it has a generation, and otherwise nil.
func (v familyViews) getFollowed(family []byte) *familyView {
	if view := v[string(family)]; view != nil && (view.failure == nil || view.isSuspended) {
		return view
	}
	return nil
}

// continues reports whether the generation of earlier is known not to have ended.
func (v familyViews) continues(earlier *familyView) bool {
	view := v[earlier.Settings.GetFamily()]
	return view != nil && view.failure == nil && view.epoch == earlier.epoch
}

// checkReadable returns the failures of all families.
func (v familyViews) checkReadable() (err error) {
	for _, name := range slices.Sorted(maps.Keys(v)) {
		err = errors.Join(err, v[name].failure)
	}
	return err
}

// formatMemberIDs returns the tables and partitions of each family as an array parameter.
func (v familyViews) formatMemberIDs() string {
	var ids []uint32
	for _, view := range v {
		if view.Family != nil {
			ids = append(ids, view.Table.ListMemberIDs()...)
		}
	}
	return mapping.FormatNumbers(ids)
}
