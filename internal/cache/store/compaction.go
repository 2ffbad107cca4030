package store

import (
	"fmt"

	"example.com/lodestar/internal/keyspace"
)

// compactionCandidateCount is the number of pages of which the emptiest is compacted.
const compactionCandidateCount = 16

// compactPage frees one page by moving its cells to other pages of their class.
// It adds their number to moveCount. It returns false if no class has enough
// free cells.
func (s *segment) compactPage(moveCount *int) bool {
	pageIndex := s.arena.selectFragmentedPage()
	if pageIndex == noPage {
		return false
	}
	*moveCount += int(s.pages[pageIndex].liveCount)
	s.evacuatePage(pageIndex)
	return true
}

// evacuatePage moves the cells of a page to other pages, which must have room, and releases it.
func (s *segment) evacuatePage(pageIndex int) {
	p := &s.pages[pageIndex]
	if int(p.liveCount) < s.arena.classes[p.class].cellsPerPage {
		s.arena.detachPage(pageIndex)
	}
	var isFree [maxCellsPerPage]bool
	cellIndex := p.firstFree
	for range p.usedCount - p.liveCount {
		isFree[cellIndex] = true
		cellIndex = *s.arena.getFreeLink(makeCellID(pageIndex, int(cellIndex)))
	}
	for index := range int(p.usedCount) {
		if !isFree[index] {
			s.moveCell(makeCellID(pageIndex, index), p.class)
		}
	}
	s.arena.releasePage(pageIndex)
}

func (a *arena) selectFragmentedPage() int {
	for ; len(a.fragmented) > 0; a.fragmented = a.fragmented[:len(a.fragmented)-1] {
		class := &a.classes[a.fragmented[len(a.fragmented)-1]]
		if class.isQueued = class.isFragmented(); !class.isQueued {
			continue
		}
		best := class.firstPage
		for candidate, count := best, 0; candidate != noPage && count < compactionCandidateCount; count++ {
			if a.pages[candidate].liveCount < a.pages[best].liveCount {
				best = candidate
			}
			candidate = a.pages[candidate].next
		}
		return int(best)
	}
	return noPage
}

// moveCell copies a cell and redirects every reference to it.
func (s *segment) moveCell(source cellID, class classID) {
	destination := s.arena.allocateCell(class)
	copy(getBytes(s.getCell(destination)), getBytes(s.getCell(source)))
	switch class {
	case leafClass:
		s.redirectLeaf(source, destination)
	case chunkClass:
		s.redirectChunk(destination)
	default:
		s.redirectEntry(source, destination)
	}
}

// findTable returns the live or dropped table of partition whose unfreed leaf
// at target satisfies isOwner.
func (s *segment) findTable(partition keyspace.Partition, target position, isOwner func(leafID cellID) bool) *table {
	root := &s.partitions[partition]
	if root.segment == s && root.live != nil && isOwner(root.live.getLeafID(target)) {
		return root.live
	}
	for t := s.newestDropped[partition]; t != nil; t = t.older {
		if uint64(target) >= t.freedPosition && isOwner(t.getLeafID(target)) {
			return t
		}
	}
	panic(fmt.Sprintf("store: a cell at position %d is not in partition %d; Put requires the key's own hash and partition", target, partition))
}

func (s *segment) redirectLeaf(source, destination cellID) {
	l := s.getLeaf(destination)
	s.linkLeaves(s.findTable(l.partition, l.firstPosition, func(id cellID) bool { return id == source }), destination)
}

func (s *segment) redirectChunk(destination cellID) {
	chunk := s.getChunk(destination)
	link := &s.getChunk(chunk.previous).next
	if s.pages[chunk.previous.getPageIndex()].class != chunkClass {
		address, _ := s.getCell(chunk.previous)
		link = getChunkLink(address)
	}
	s.redirectLink(link, destination, chunk.tag)
	if chunk.next != noCell {
		s.getChunk(chunk.next).previous = destination
	}
}

func (s *segment) redirectEntry(source, destination cellID) {
	var view entryView
	s.decodeEntry(source, &view)
	key := view.getKey()
	hash := s.hashKey(key)
	var found slot
	s.findTable(s.partitionCount.LocateKey(key), getPosition(hash), func(id cellID) bool {
		var candidate entryView
		found = s.findKey(s.getLeaf(id), hash, key, &candidate)
		return found.bucket != nil && found.getCell() == source
	})
	s.redirectLink(&found.bucket.cells[found.index], destination, getTag(hash))
	if view.chunkCount > 0 {
		s.getChunk(view.firstChunk).previous = destination
	}
	if s.pinned == source {
		s.pinned = destination
	}
}

func (s *segment) redirectLink(link *cellID, destination cellID, tag uint8) {
	s.locks[tag].beginWrite()
	*link = destination
	s.locks[tag].endWrite()
}
