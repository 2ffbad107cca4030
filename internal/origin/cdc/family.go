package cdc

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

var (
	errGenerationEnded = errors.New("a gap occurred in the changes of the key's table")
	errNoGeneration    = errors.New("recovering after a gap or at the first start")
)

// Generation is a stretch of one family's history without a gap. The row store has
// every key that changed during it, except for pruned tombstones. Any other key still has the
// value with which the generation began, so the database may be read for it at any time.
type Generation struct {
	// BaseIndex is at or past the last record that discarded the previous generation, or 0.
	BaseIndex keyspace.Index
	// Start is at or past the commit of every transaction that precedes the generation.
	Start Sequence
}

// Code implements wire.Coder.
func (g *Generation) Code(c *wire.Codec) {
	wire.Int(c, &g.BaseIndex)
	wire.Int(c, &g.Start)
}

// hasRow reports whether row is from the generation. The store keeps the rows of a family's earlier ones.
func (g *Generation) hasRow(row *origin.Row) bool { return row.Index > g.BaseIndex }

// buildBaseRow returns the row of a key that has not changed during the generation.
func (g *Generation) buildBaseRow(state *origin.Write) origin.Row {
	row := origin.Row{Kind: state.GetKind(), Value: state.Value, Index: g.BaseIndex, Version: rowstore.GetVersion(g.BaseIndex)}
	if state.IsDelete && g.BaseIndex == 0 {
		row.Version = 0 // never written
	}
	return row
}

// FamilyDescription is what a connector knows of one family.
type FamilyDescription struct {
	Name string
	// Mapping is nil if the family's changes are not decoded. Failure is then set.
	Mapping Mapping
	// Failure, unless nil, is why the family cannot be read or written now.
	Failure error
	// IsSuspended means that the family's generation lasts despite Failure, because a gap is possible but not yet visible.
	// The family then has no proofs, and its changes are plain invalidations.
	IsSuspended bool
}

// Family is the published state of one family. It is immutable.
type Family struct {
	FamilyDescription
	// Epoch changes at each gap.
	Epoch uint64
	// generation is valid if Failure is nil or IsSuspended is set.
	generation Generation
	horizon    PruneHorizon
}

// Families is keyed by the families' names. It is immutable.
type Families map[string]*Family

func (v Families) listNames() []string { return slices.Sorted(maps.Keys(v)) }

// findReadable returns the family of key, or the reason for which it cannot be read or written.
func (v Families) findReadable(key []byte) (*Family, error) {
	family := v[string(keyspace.GetFamily(key))]
	if family == nil {
		return nil, fmt.Errorf("%w %q, expected one of the families %q; lodestar reload adds a new one of the config's tables", origin.ErrInvalidKey, key, v.listNames())
	}
	return family, family.Failure
}

// getFollowed returns the family if it has a generation, and otherwise nil.
func (v Families) getFollowed(name []byte) *Family {
	if family := v[string(name)]; family != nil && (family.Failure == nil || family.IsSuspended) {
		return family
	}
	return nil
}

// continues reports whether the generation of earlier is known not to have ended.
func (v Families) continues(earlier *Family) bool {
	family := v[earlier.Name]
	return family != nil && family.Failure == nil && family.Epoch == earlier.Epoch
}

// CheckReadable returns the failures of all families.
func (v Families) CheckReadable() (err error) {
	for _, name := range v.listNames() {
		err = errors.Join(err, v[name].Failure)
	}
	return err
}

// familyStatus says what the caches may hold of a family.
type familyStatus int

const (
	// statusUnknown: the store has no generation of the family. It may be a copy from before one began, so caches may hold anything about its keys.
	statusUnknown familyStatus = iota
	// statusDiscarded: no cache has an entry of it.
	statusDiscarded
	// statusReadable: a generation is running.
	statusReadable
)

// familyTracker follows one family through its generations.
type familyTracker struct {
	name       string
	status     familyStatus
	epoch      uint64
	generation Generation
	horizon    PruneHorizon
	// recoveryStart is nil, or a marker of the current session that began after the last gap.
	recoveryStart *marker
}

// mayBeCached reports whether a gap must discard the family's entries.
func (t *familyTracker) mayBeCached() bool { return t.status != statusDiscarded }

func (t *familyTracker) buildFamily(description FamilyDescription) *Family {
	family := &Family{FamilyDescription: description, Epoch: t.epoch, generation: t.generation, horizon: t.horizon}
	if t.status != statusReadable {
		if family.IsSuspended = false; family.Failure == nil {
			family.Failure = fmt.Errorf("family %q: %w", t.name, errNoGeneration)
		}
	}
	return family
}

func (t *familyTracker) buildState() FamilyState {
	if t.status != statusReadable {
		return FamilyState{Name: t.name}
	}
	return FamilyState{Name: t.name, IsReadable: true, Generation: t.generation, Horizon: t.horizon}
}
