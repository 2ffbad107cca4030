package cdc

import (
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// Sequence orders the commits of one history of the database, as its streams send them. It is not 0, and need not be contiguous.
type Sequence uint64

// Position identifies a commit.
type Position struct {
	Sequence Sequence
	// Stamp tells apart two histories that both have a commit at Sequence. SampleChanges takes it for the commit's time, in microseconds.
	Stamp int64
}

// Code implements wire.Coder.
func (p *Position) Code(c *wire.Codec) {
	wire.Int(c, &p.Sequence)
	wire.Int(c, &p.Stamp)
}

// IsZero reports whether p identifies no commit.
func (p Position) IsZero() bool { return p == Position{} }

// Cursor says which transactions the store includes. It is zero while the origin follows no history.
type Cursor struct {
	// Anchor is the last marker, or transaction with a record. A stream continues the history only if it repeats it.
	Anchor Position
	// Unapplied lists the transactions up to Anchor that the store lacks, wholly or in part, in the order of their commits.
	Unapplied []UnappliedTransaction
}

// UnappliedTransaction is a transaction that the next stream must repeat.
type UnappliedTransaction struct {
	Position Position
	// FirstIndex is that of a transaction in the backlog, and otherwise 0.
	FirstIndex keyspace.Index
}

func (c *Cursor) findUnapplied(committed Position) int {
	return slices.IndexFunc(c.Unapplied, func(t UnappliedTransaction) bool { return t.Position == committed })
}

// getFirstIndex returns 0 unless the transaction was in the backlog.
func (c *Cursor) getFirstIndex(committed Position) keyspace.Index {
	if index := c.findUnapplied(committed); index >= 0 {
		return c.Unapplied[index].FirstIndex
	}
	return 0
}

// GetStart returns the first commit that a stream must send.
func (c Cursor) GetStart() Sequence {
	if len(c.Unapplied) > 0 {
		return c.Unapplied[0].Position.Sequence
	}
	return c.Anchor.Sequence
}

func (c *Cursor) includes(committed Position) bool {
	return committed.Sequence <= c.Anchor.Sequence && c.findUnapplied(committed) < 0
}

// State is committed together with the rows.
type State struct {
	Cursor Cursor
	// DiscardIndex is that of the last record that discarded any entries, or 0.
	DiscardIndex keyspace.Index
	Families     []FamilyState
	// HasBeenReadable is set once any version may have been returned.
	HasBeenReadable bool
	// UsedPermitCount is the number of permits in use at a clean shutdown, and otherwise AllPermits.
	UsedPermitCount int
}

// FamilyState is the saved state of one family. Generation and Horizon are zero unless IsReadable is set.
type FamilyState struct {
	Name       string
	IsReadable bool
	Generation Generation
	Horizon    PruneHorizon
}

// HasHorizons reports whether any family is pruned. A reader that ignored that would lower versions.
func (s *State) HasHorizons() bool {
	return slices.ContainsFunc(s.Families, func(family FamilyState) bool { return family.Horizon != PruneHorizon{} })
}

// CodeFields is for the wire.Coder of a connector's state, which starts with a format version of its own.
// codeFamily codes what the connector saves with one family.
func (s *State) CodeFields(c *wire.Codec, hasHorizons bool, codeFamily func(c *wire.Codec, name string)) {
	s.Cursor.Anchor.Code(c)
	wire.Slice(c, &s.Cursor.Unapplied, func(c *wire.Codec, t *UnappliedTransaction) {
		t.Position.Code(c)
		wire.Int(c, &t.FirstIndex)
	})
	wire.Int(c, &s.DiscardIndex)
	wire.Bool(c, &s.HasBeenReadable)
	wire.Int(c, &s.UsedPermitCount)
	wire.Slice(c, &s.Families, func(c *wire.Codec, family *FamilyState) {
		wire.String(c, &family.Name)
		wire.Bool(c, &family.IsReadable)
		family.Generation.Code(c)
		codeFamily(c, family.Name)
		if hasHorizons {
			wire.Int(c, &family.Horizon.Index)
			wire.Int(c, &family.Horizon.Sequence)
		}
	})
}
