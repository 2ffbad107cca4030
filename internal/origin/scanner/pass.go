package scanner

import (
	"maps"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// No page is read while the blocks have maxBufferedBytes.
	maxBufferedBytes = 32 << 20
	// maxChangeCount bounds the keys in pass.changes.
	maxChangeCount = 1 << 19
	// maxChunkBytes bounds wire.ScanRequest.MaxBytes.
	maxChunkBytes = 1 << 20
)

// pass is one reading of the rows in order. It keeps each block until every stream has it.
type pass struct {
	id uint64
	// resumed is the position, in an earlier pass, from which this one reads.
	resumed wire.ScanPosition

	// blocks are numbered from firstBlock, and follow base.
	blocks        []*block
	firstBlock    uint64
	base          checkpoint
	bufferedBytes int
	// droppedBefore follows the last block that is gone and will not be read again.
	droppedBefore uint64

	// pending is the page that is being read, or nil.
	pending *pageRead
	// changes has the last record of each key that changed after any block, or pending, was begun.
	// A collision of hashes can omit a valid row, never keep an old one.
	changes map[keyspace.Hash]keyspace.Index
}

// pageRead is one call of Source.ScanPage, begun after the commit at asOf.
type pageRead struct {
	asOf keyspace.Index
	page Page
	err  error
}

func newPass(id uint64, resumed wire.ScanPosition) *pass {
	return &pass{id: id, resumed: resumed, base: checkpoint{cursor: resumed.Cursor, rowCount: resumed.RowCount}, changes: map[keyspace.Hash]keyspace.Index{}}
}

// getCheckpoint returns the last checkpoint at or before the start of blocks[index].
func (p *pass) getCheckpoint(index int) checkpoint {
	if index == 0 {
		return p.base
	}
	return p.blocks[index-1].resumeAt
}

// getLastCheckpoint returns the start of the next page.
func (p *pass) getLastCheckpoint() checkpoint { return p.getCheckpoint(len(p.blocks)) }

func (p *pass) needsPage() bool {
	return !p.getLastCheckpoint().isEnd && p.bufferedBytes < maxBufferedBytes
}

func (p *pass) addPage(page *Page) {
	p.blocks = append(p.blocks, page.blocks...)
	p.bufferedBytes += page.byteCount
}

// locatePosition returns the index in blocks at which a stream continues, and whether it then lacks earlier rows.
func (p *pass) locatePosition(position *wire.ScanPosition) (index int, hasGap bool) {
	switch {
	case position.PassID == p.id && position.NextBlock >= p.droppedBefore:
		return int(min(max(position.NextBlock, p.firstBlock)-p.firstBlock, uint64(len(p.blocks)))), position.HasGap
	case p.droppedBefore > 0:
		return 0, true
	case len(p.resumed.Cursor) == 0:
		return 0, false
	default:
		return 0, position.HasGap || position.PassID != p.resumed.PassID || position.NextBlock < p.resumed.NextBlock
	}
}

// fillChunk adds the rows that follow the request's position, up to the first block with a version that is not sequenced (I1).
func (p *pass) fillChunk(chunk *wire.ScanChunk, request *wire.ScanRequest, sequenced keyspace.Index) {
	index, hasGap := p.locatePosition(&request.Position)
	if hasGap && request.NeedsAllRows {
		return
	}
	chunk.Entries = make([][]byte, len(request.Partitions))
	for byteCount := 0; index < len(p.blocks) && p.blocks[index].writtenAt <= sequenced; index++ {
		if byteCount > min(int(request.MaxBytes), maxChunkBytes) {
			chunk.HasMore = true
			break
		}
		b := p.blocks[index]
		chunk.Evidence.WrittenAt = max(chunk.Evidence.WrittenAt, b.writtenAt)
		byteCount = 0
		for rank, partition := range request.Partitions {
			first, last := request.PartitionCount.GetSlotRange(partition)
			chunk.Entries[rank] = b.appendEntries(chunk.Entries[rank], first, last, p.changes)
			byteCount += len(chunk.Entries[rank])
		}
	}
	reached := p.getCheckpoint(index)
	chunk.Position = wire.ScanPosition{PassID: p.id, NextBlock: p.firstBlock + uint64(index), Cursor: reached.cursor, RowCount: reached.rowCount, HasGap: hasGap}
	chunk.IsLast = reached.isEnd
}

// dropBlocks removes the first count blocks, and the changes that no remaining row predates.
func (p *pass) dropBlocks(count int) {
	if count == 0 {
		return
	}
	p.base = p.getCheckpoint(count)
	p.removeBlocks(count)
	p.droppedBefore = p.firstBlock
	asOf, hasRows := p.getOldestRead()
	maps.DeleteFunc(p.changes, func(_ keyspace.Hash, index keyspace.Index) bool { return !hasRows || index <= asOf })
}

func (p *pass) removeBlocks(count int) {
	for _, b := range p.blocks[:count] {
		p.bufferedBytes -= len(b.entries)
	}
	clear(p.blocks[:count])
	p.blocks = p.blocks[count:]
	p.firstBlock += uint64(count)
}

// getOldestRead returns the least asOf of the rows that are buffered or being read.
func (p *pass) getOldestRead() (asOf keyspace.Index, hasRows bool) {
	switch {
	case len(p.blocks) > 0:
		return p.blocks[0].asOf, true
	case p.pending != nil:
		return p.pending.asOf, true
	default:
		return 0, false
	}
}

// rewind discards the rows that are buffered or being read, so that they are read again.
func (p *pass) rewind() {
	p.removeBlocks(len(p.blocks))
	p.pending = nil
	p.changes = map[keyspace.Hash]keyspace.Index{}
}

// recordChanges takes a sequence that wire.AppendRecord built.
func (p *pass) recordChanges(records []byte) {
	if _, hasRows := p.getOldestRead(); !hasRows {
		return
	}
	var record keyspace.Record
	var err error
	for len(records) > 0 {
		records, err = wire.ParseRecord(records, &record)
		if err != nil || record.Kind == keyspace.KindDiscarded || len(p.changes) == maxChangeCount {
			p.rewind()
			return
		}
		p.changes[keyspace.HashKey(record.Key)] = record.Index
	}
}
