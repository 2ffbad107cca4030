package postgres

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	storeKind          = "PostgreSQL"
	stateFormatVersion = 2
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

// generation is a stretch of the database's history without a gap. The row store
// has every key that changed during it. Any other key still has the value with
// which the generation began, so the database may be read for it at any time.
type generation struct {
	// baseIndex is that of the last record that discarded the previous generation, or 0.
	baseIndex keyspace.Index
	// startLSN is past the commit of every transaction that precedes the generation.
	startLSN pglogrepl.LSN
}

// buildBaseRow returns the row of a key that has not changed during the generation.
func (g *generation) buildBaseRow(state *origin.Write) origin.Row {
	row := origin.Row{Kind: state.GetKind(), Value: state.Value, Index: g.baseIndex, Version: rowstore.GetVersion(g.baseIndex)}
	if state.IsDelete && g.baseIndex == 0 {
		row.Version = 0 // never written
	}
	return row
}

// state is committed together with the rows.
type state struct {
	generation
	// applied is the last marker, or transaction with a change, that the rows include.
	applied position
	// isPartial is set if the rows include only some changes of applied.
	isPartial bool
	// fingerprint is that of the generation's schema. It is empty from a gap until
	// the next generation can be read.
	fingerprint string
	// hasBeenReadable is set once any version may have been returned.
	hasBeenReadable bool
}

// Code implements wire.Coder.
func (s *state) Code(c *wire.Codec) {
	version := stateFormatVersion
	if wire.Int(c, &version); version < 1 || version > stateFormatVersion {
		c.Fail("format version is %d, expected 1 to %d", version, stateFormatVersion)
	}
	wire.Int(c, &s.baseIndex)
	wire.Int(c, &s.startLSN)
	wire.Int(c, &s.applied.commitLSN)
	wire.Int(c, &s.applied.commitUnixMicro)
	wire.String(c, &s.fingerprint)
	wire.Bool(c, &s.hasBeenReadable)
	if version >= 2 {
		wire.Bool(c, &s.isPartial)
	}
}
