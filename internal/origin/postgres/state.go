package postgres

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/postgres/mapping"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	storeKind          = "PostgreSQL"
	stateFormatVersion = 3
	// prunedStateFormatVersion adds the horizons. It is written only if there is one, since a release that ignored it would lower versions.
	prunedStateFormatVersion = 4
)

// Create creates the origin's data directory, without contacting the database.
// Versions start above start, which is 0 unless an earlier directory was lost.
func Create(fs vfs.FS, directory string, start keyspace.Index) error {
	return rowstore.Create(fs, directory, rowstore.Description{Kind: storeKind}, start)
}

// position identifies a transaction. Its time tells apart two histories of the
// database that both have a commit at one LSN.
type position struct {
	commitLSN       pglogrepl.LSN
	commitUnixMicro int64
}

func codePosition(c *wire.Codec, p *position) {
	wire.Int(c, &p.commitLSN)
	wire.Int(c, &p.commitUnixMicro)
}

// cursor says which transactions the store includes. It is zero while the origin follows no history.
type cursor struct {
	// anchor is the last marker, or transaction with a record. A stream continues the history only if it repeats it.
	anchor position
	// unapplied lists the transactions up to anchor that the store lacks, wholly or in part, in the order of their commits.
	unapplied []unappliedTransaction
}

type unappliedTransaction struct {
	position
	// firstIndex is that of a largeTransaction, and otherwise 0.
	firstIndex keyspace.Index
}

func (c *cursor) findUnapplied(committed position) int {
	return slices.IndexFunc(c.unapplied, func(t unappliedTransaction) bool { return t.position == committed })
}

// getFirstIndex returns 0 unless the transaction was in the backlog.
func (c *cursor) getFirstIndex(committed position) keyspace.Index {
	if index := c.findUnapplied(committed); index >= 0 {
		return c.unapplied[index].firstIndex
	}
	return 0
}

// getStartLSN returns the LSN from which a stream must start.
func (c *cursor) getStartLSN() pglogrepl.LSN {
	if len(c.unapplied) > 0 {
		return c.unapplied[0].commitLSN
	}
	return c.anchor.commitLSN
}

func (c *cursor) includes(committed position) bool {
	return committed.commitLSN <= c.anchor.commitLSN && c.findUnapplied(committed) < 0
}

// state is committed together with the rows.
type state struct {
	cursor cursor
	// discardIndex is that of the last record that discarded any entries, or 0.
	discardIndex keyspace.Index
	families     []savedFamily
	// hasBeenReadable is set once any version may have been returned.
	hasBeenReadable bool
	// usedPermitCount is the number of permits in use at a clean shutdown, and otherwise allPermits.
	usedPermitCount int
}

type savedFamily struct {
	name string
	// generation is zero unless isReadable is set. So is definition, except during a recovery of scopeTable.
	isReadable bool
	generation generation
	definition mapping.Definition
	horizon    pruneHorizon
}

// Code implements wire.Coder.
func (s *state) Code(c *wire.Codec) {
	version := stateFormatVersion
	if slices.ContainsFunc(s.families, func(family savedFamily) bool { return family.horizon != pruneHorizon{} }) {
		version = prunedStateFormatVersion
	}
	wire.Int(c, &version)
	if version < 1 || version > prunedStateFormatVersion {
		c.Fail("format version is %d, expected 1 to %d", version, prunedStateFormatVersion)
	}
	if version < stateFormatVersion {
		s.decodeLegacy(c, version)
		return
	}
	codePosition(c, &s.cursor.anchor)
	wire.Slice(c, &s.cursor.unapplied, func(c *wire.Codec, t *unappliedTransaction) {
		codePosition(c, &t.position)
		wire.Int(c, &t.firstIndex)
	})
	wire.Int(c, &s.discardIndex)
	wire.Bool(c, &s.hasBeenReadable)
	wire.Int(c, &s.usedPermitCount)
	wire.Slice(c, &s.families, func(c *wire.Codec, family *savedFamily) {
		wire.String(c, &family.name)
		wire.Bool(c, &family.isReadable)
		family.generation.Code(c)
		family.definition.Code(c)
		if version >= prunedStateFormatVersion {
			wire.Int(c, &family.horizon.index)
			wire.Int(c, &family.horizon.commitLSN)
		}
	})
}

// decodeLegacy reads formats 1 and 2. It skips their one generation and schema fingerprint, so each family has a gap.
func (s *state) decodeLegacy(c *wire.Codec, version int) {
	var skipped generation
	skipped.Code(c)
	codePosition(c, &s.cursor.anchor)
	wire.String(c, new(string))
	wire.Bool(c, &s.hasBeenReadable)
	isPartial := false
	if version >= 2 {
		wire.Bool(c, &isPartial)
	}
	if isPartial {
		s.cursor.unapplied = []unappliedTransaction{{position: s.cursor.anchor}}
	}
	s.discardIndex, s.usedPermitCount = skipped.baseIndex, allPermits
}
