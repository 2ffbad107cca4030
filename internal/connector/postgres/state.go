package postgres

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/cdc"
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

// state is committed together with the rows. The Sequence of a position is its commit's LSN, and the Stamp its time in Unix microseconds.
type state struct {
	cdc.State
	// definitions has that of each readable family, and of those in a recovery of scopeTable. The others are zero.
	definitions map[string]mapping.Definition
}

// Code implements wire.Coder.
func (s *state) Code(c *wire.Codec) {
	version := stateFormatVersion
	if s.HasHorizons() {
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
	if c.IsDecoding() {
		s.definitions = map[string]mapping.Definition{}
	}
	s.CodeFields(c, version >= prunedStateFormatVersion, func(c *wire.Codec, name string) {
		definition := s.definitions[name]
		definition.Code(c)
		s.definitions[name] = definition
	})
}

// decodeLegacy reads formats 1 and 2. It skips their one generation and schema fingerprint, so each family has a gap.
func (s *state) decodeLegacy(c *wire.Codec, version int) {
	var skipped cdc.Generation
	skipped.Code(c)
	s.Cursor.Anchor.Code(c)
	wire.String(c, new(string))
	wire.Bool(c, &s.HasBeenReadable)
	isPartial := false
	if version >= 2 {
		wire.Bool(c, &isPartial)
	}
	if isPartial {
		s.Cursor.Unapplied = []cdc.UnappliedTransaction{{Position: s.Cursor.Anchor}}
	}
	s.DiscardIndex, s.UsedPermitCount = skipped.BaseIndex, cdc.AllPermits
}
