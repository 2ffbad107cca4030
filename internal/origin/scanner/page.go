package scanner

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// maxPageBytes is the size past which a page takes no further row.
	maxPageBytes = 8 << 20
	// maxBlockBytes is the same for a block, which is the unit of a chunk.
	maxBlockBytes = 256 << 10
)

// Source is the database of a scan.
type Source interface {
	// EstimateRows returns about how many rows a scan of family has, or 0. family is empty for
	// all families. It fails if there is no such family. It must not block.
	EstimateRows(family string) (uint64, error)
	// ScanPage adds the next rows to page, and returns the cursor that follows them, or nil after
	// the last row. Each includes every record that the origin had committed before the call.
	// It may block. Calls never overlap.
	ScanPage(query PageQuery, page *Page) (next []byte, err error)
}

// PageQuery selects the rows of one page.
type PageQuery struct {
	Family string
	// Cursor is empty, or a result of ScanPage for the same family in any run of the origin.
	Cursor []byte
	// MaxRowCount bounds the rows that the database reads.
	MaxRowCount int
	// AsOf is the last record that the origin had committed before the query.
	AsOf keyspace.Index
}

// DecodeCursor leaves cursor unchanged for the first page.
func (q *PageQuery) DecodeCursor(cursor wire.Coder) error {
	if len(q.Cursor) == 0 {
		return nil
	}
	if err := wire.Decode(q.Cursor, cursor); err != nil {
		return fmt.Errorf("decode the scan's cursor: %w", err)
	}
	return nil
}

// Page collects the rows of one query.
type Page struct {
	shard               keyspace.Shard
	blocks              []*block
	rowCount, byteCount int
	overhead            int
}

// SetOverhead sets PageSize.Overhead for the next page. A source whose overhead leaves it no row of PageQuery.MaxRowCount returns an empty page.
func (p *Page) SetOverhead(rowCount int) { p.overhead = rowCount }

// GetOverhead returns the argument of SetOverhead.
func (p *Page) GetOverhead() int { return p.overhead }

// CountRows returns the number of calls of AddRow.
func (p *Page) CountRows() int { return p.rowCount }

// AddRow copies entry, whose record is at writtenAt. It only counts an entry without content, or of another shard.
func (p *Page) AddRow(entry *keyspace.Entry, writtenAt keyspace.Index) {
	p.rowCount++
	slot := keyspace.GetSlot(entry.Key)
	if entry.Kind == keyspace.KindInvalidated || !p.shard.ContainsSlot(slot) {
		return
	}
	if len(p.blocks) == 0 || len(p.blocks[len(p.blocks)-1].entries) >= maxBlockBytes {
		p.blocks = append(p.blocks, &block{entries: make([]byte, 0, min(2*p.byteCount, maxBlockBytes+maxBlockBytes/16))})
	}
	b := p.blocks[len(p.blocks)-1]
	start := len(b.entries)
	b.entries = wire.AppendEntry(b.entries, entry)
	b.rows = append(b.rows, blockRow{hash: keyspace.HashKey(entry.Key), start: uint32(start), end: uint32(len(b.entries)), slot: slot})
	b.writtenAt = max(b.writtenAt, writtenAt)
	p.byteCount += len(b.entries) - start
}

// HasRoom reports whether a page with byteCount bytes of keys and values takes another row.
func HasRoom(byteCount int) bool { return byteCount < maxPageBytes }

// HasRoom reports whether the page takes another row.
func (p *Page) HasRoom() bool { return HasRoom(p.byteCount) }

// finishBlocks prepares the blocks of a page that was read after the commit at asOf, from start up to the cursor next.
func (p *Page) finishBlocks(asOf keyspace.Index, start checkpoint, next []byte) {
	if len(p.blocks) == 0 {
		p.blocks = []*block{{}}
	}
	for _, b := range p.blocks {
		b.asOf, b.resumeAt = asOf, start
		slices.SortFunc(b.rows, func(first, second blockRow) int { return cmp.Compare(first.slot, second.slot) })
	}
	p.blocks[len(p.blocks)-1].resumeAt = checkpoint{cursor: next, rowCount: start.rowCount + uint64(p.rowCount), isEnd: next == nil}
}

// checkpoint is a boundary between pages. The zero value precedes the first.
type checkpoint struct {
	cursor   []byte
	rowCount uint64
	isEnd    bool
}

// block is a part of a page.
type block struct {
	entries []byte
	// rows is ordered by slot.
	rows []blockRow
	// Each row includes the records through asOf, and was written at or before writtenAt.
	asOf, writtenAt keyspace.Index
	// resumeAt is the last checkpoint at or before the end of the block.
	resumeAt checkpoint
}

// blockRow locates one row in block.entries.
type blockRow struct {
	hash       keyspace.Hash
	start, end uint32
	slot       keyspace.Slot
}

// appendEntries appends the rows of the slots from first through last. It omits those that
// have changed since the block was read: the log delivers their new state.
func (b *block) appendEntries(destination []byte, first, last keyspace.Slot, changes map[keyspace.Hash]keyspace.Index) []byte {
	index, _ := slices.BinarySearchFunc(b.rows, first, func(row blockRow, slot keyspace.Slot) int { return cmp.Compare(row.slot, slot) })
	for _, row := range b.rows[index:] {
		if row.slot > last {
			break
		}
		if changes[row.hash] <= b.asOf {
			destination = append(destination, b.entries[row.start:row.end]...)
		}
	}
	return destination
}
