package cdc

import (
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/scanner"
)

// scanCursorFormat starts each cursor. It is no family's name.
const scanCursorFormat = ":2"

// scanCursor has a position for each family, so that one which cannot be read delays no other.
type scanCursor struct{ positions []familyPosition }

// familyPosition is a position in the order of the index of a family's key.
type familyPosition struct {
	family     string
	isFinished bool
	// lastKey is nil, or holds the key columns of the last row that was read during generation.
	generation Generation
	lastKey    []string
}

// Code implements wire.Coder.
func (s *scanCursor) Code(c *wire.Codec) {
	format := scanCursorFormat
	if wire.String(c, &format); format != scanCursorFormat {
		c.Fail("format is %q, expected %q", format, scanCursorFormat)
	}
	wire.Slice(c, &s.positions, func(c *wire.Codec, position *familyPosition) {
		wire.String(c, &position.family)
		wire.Bool(c, &position.isFinished)
		position.generation.Code(c)
		if wire.Slice(c, &position.lastKey, wire.String); len(position.lastKey) == 0 {
			position.lastKey = nil
		}
	})
}

// decodeScanCursor starts from the first row if a node holds the cursor of another release.
func decodeScanCursor(query *scanner.PageQuery) (cursor scanCursor) {
	if query.DecodeCursor(&cursor) != nil {
		return scanCursor{}
	}
	return cursor
}

// getPosition returns a pointer that is valid until the next call.
func (s *scanCursor) getPosition(family string) *familyPosition {
	index := slices.IndexFunc(s.positions, func(position familyPosition) bool { return position.family == family })
	if index < 0 {
		index, s.positions = len(s.positions), append(s.positions, familyPosition{family: family})
	}
	return &s.positions[index]
}

// scanOrder moves a family whose page has failed behind the others. It belongs to ScanPage.
type scanOrder struct {
	// failedFamilies is ordered by the time of each one's last failure.
	failedFamilies []string
}

func (o *scanOrder) selectFamily(names []string) string {
	return slices.MinFunc(names, func(first, second string) int {
		return slices.Index(o.failedFamilies, first) - slices.Index(o.failedFamilies, second)
	})
}

func (o *scanOrder) recordFailure(family string) {
	o.failedFamilies = append(slices.DeleteFunc(o.failedFamilies, func(name string) bool { return name == family }), family)
}
