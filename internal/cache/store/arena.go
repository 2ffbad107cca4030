package store

import (
	"slices"
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
)

const noPage = -1

// classID is an index into arena.classes.
type classID uint16

// Leaves and chunks each have one class. All others hold entries.
const (
	leafClass classID = iota
	chunkClass
	firstEntryClass
	// noClass is that of a page in the free list.
	noClass = ^classID(0)
)

// page describes one page. Its cells from usedCount on have never been
// allocated. Each other free cell starts with the index of the next.
type page struct {
	previous, next int32 // in the class's list of pages with a free cell, or the free list
	class          classID
	liveCount      uint16
	usedCount      uint16
	firstFree      uint16 // valid if liveCount < usedCount
}

type sizeClass struct {
	cellBytes    int
	cellsPerPage int
	freeCount    int // free cells in the listed pages
	firstPage    int32
	isQueued     bool // in arena.fragmented
}

// isFragmented reports whether compaction should free one of the class's pages.
// The margin keeps a class from losing and regaining a page repeatedly.
func (c *sizeClass) isFragmented() bool { return c.freeCount >= c.cellsPerPage+c.cellsPerPage/4 }

// arena is a slab allocator. Every class draws on one pool of pages.
type arena struct {
	*geometry
	readers     *readerRegistry
	classes     []sizeClass
	classBySize []classID // by half the size, rounded up
	fragmented  []classID

	// The arena may use the first grantedPageCount pages, and has used the first touchedPageCount.
	grantedPageCount, touchedPageCount int
	// grantedBytes and touchedBytes are their sizes, for Prefault.
	grantedBytes, touchedBytes atomic.Int64
	firstFreePage              int32
	freePageCount              int // includes the untouched pages
	// collapsedBytes is the prefix of the pages that collapseTouchedPages has passed.
	collapsedBytes int

	// leafPages lists the pages of leaves that are not retired, for sampling.
	leafPages []int32
	// A page of leaves is reused only after the reads that could store to it.
	retiredPages  []int32
	retiredShards shardSet
}

func (a *arena) initialize(g *geometry, readers *readerRegistry) {
	*a = arena{geometry: g, readers: readers, firstFreePage: noPage}
	a.addClass(g.leafBytes)
	a.addClass(g.chunkBytes)
	pageBytes := 1 << g.pageShift
	maxEntryBytes := maxHeaderBytes + keyspace.MaxKeyBytes + g.chunkBytes
	a.classBySize = make([]classID, 0, maxEntryBytes)
	// Larger pages imply a larger limit, which affords more classes.
	for size := minCellBytes; len(a.classBySize)*2 <= maxEntryBytes+1; size += max(2, size*512/pageBytes) {
		size = pageBytes / (pageBytes / size) &^ 1 // the largest size with as many cells per page
		for len(a.classBySize)*2 <= size {
			a.classBySize = append(a.classBySize, classID(len(a.classes)))
		}
		a.addClass(size)
	}
}

func (a *arena) addClass(cellBytes int) {
	a.classes = append(a.classes, sizeClass{cellBytes: cellBytes, cellsPerPage: 1 << a.pageShift / cellBytes, firstPage: noPage})
}

// getEntryClass returns the smallest class that holds an entry of size bytes.
func (a *arena) getEntryClass(size int) classID { return a.classBySize[(size+1)/2] }

// countMissingPages returns the free pages that cellCount allocations consume.
func (a *arena) countMissingPages(id classID, cellCount int) int {
	class := &a.classes[id]
	if cellCount <= class.freeCount {
		return 0
	}
	return (cellCount - class.freeCount + class.cellsPerPage - 1) / class.cellsPerPage
}

// allocateCell requires that enough pages are free.
func (a *arena) allocateCell(id classID) cellID {
	class := &a.classes[id]
	if class.firstPage == noPage {
		a.addPage(id)
	}
	pageIndex := int(class.firstPage)
	p := &a.pages[pageIndex]
	cell := makeCellID(pageIndex, int(p.usedCount))
	if p.liveCount < p.usedCount {
		cell = makeCellID(pageIndex, int(p.firstFree))
		p.firstFree = *a.getFreeLink(cell)
		prefetch.Prefix(a.getCell(makeCellID(pageIndex, int(p.firstFree)))) // for the next allocation
	} else {
		p.usedCount++
	}
	p.liveCount++
	class.freeCount--
	if int(p.liveCount) == class.cellsPerPage {
		a.unlinkPage(pageIndex)
	}
	return cell
}

func (a *arena) freeCell(cell cellID) {
	pageIndex := cell.getPageIndex()
	p := &a.pages[pageIndex]
	class := &a.classes[p.class]
	if int(p.liveCount) == class.cellsPerPage {
		a.linkPage(pageIndex)
	}
	*a.getFreeLink(cell), p.firstFree = p.firstFree, uint16(cell.getCellIndex())
	p.liveCount--
	class.freeCount++
	if p.liveCount == 0 {
		a.detachPage(pageIndex)
		a.releasePage(pageIndex)
	} else if !class.isQueued && class.isFragmented() {
		class.isQueued = true
		a.fragmented = append(a.fragmented, p.class)
	}
}

func (a *arena) getFreeLink(cell cellID) *uint16 {
	address, _ := a.getCell(cell)
	return (*uint16)(address)
}

func (a *arena) takeFreePage() int {
	if a.freePageCount == 0 {
		panic("store: allocation without a free page")
	}
	a.freePageCount--
	pageIndex := int(a.firstFreePage)
	if pageIndex == noPage {
		pageIndex = a.touchedPageCount
		a.setTouchedPageCount(pageIndex + 1)
	} else {
		a.removeFromList(&a.firstFreePage, pageIndex)
	}
	return pageIndex
}

func (a *arena) setTouchedPageCount(count int) {
	a.touchedPageCount = count
	a.touchedBytes.Store(int64(count) << a.pageShift)
	a.collapseTouchedPages()
}

func (a *arena) addPage(id classID) {
	pageIndex, class := a.takeFreePage(), &a.classes[id]
	a.pages[pageIndex] = page{class: id}
	a.cellSizes[pageIndex] = uint16(class.cellBytes)
	class.freeCount += class.cellsPerPage
	a.linkPage(pageIndex)
	if id == leafClass {
		a.leafPages = append(a.leafPages, int32(pageIndex))
	}
}

func (a *arena) linkPage(pageIndex int) {
	a.addToList(&a.classes[a.pages[pageIndex].class].firstPage, pageIndex)
}

func (a *arena) unlinkPage(pageIndex int) {
	a.removeFromList(&a.classes[a.pages[pageIndex].class].firstPage, pageIndex)
}

func (a *arena) addToList(first *int32, pageIndex int) {
	p := &a.pages[pageIndex]
	p.previous, p.next = noPage, *first
	if p.next != noPage {
		a.pages[p.next].previous = int32(pageIndex)
	}
	*first = int32(pageIndex)
}

func (a *arena) removeFromList(first *int32, pageIndex int) {
	p := &a.pages[pageIndex]
	if p.previous == noPage {
		*first = p.next
	} else {
		a.pages[p.previous].next = p.next
	}
	if p.next != noPage {
		a.pages[p.next].previous = p.previous
	}
}

// detachPage withdraws the free cells of a listed page from its class.
func (a *arena) detachPage(pageIndex int) {
	p := &a.pages[pageIndex]
	class := &a.classes[p.class]
	class.freeCount -= class.cellsPerPage - int(p.liveCount)
	a.unlinkPage(pageIndex)
}

// releasePage frees a detached page to which nothing refers.
func (a *arena) releasePage(pageIndex int) {
	if a.pages[pageIndex].class != leafClass {
		a.pushFreePage(int32(pageIndex))
		return
	}
	index := slices.Index(a.leafPages, int32(pageIndex))
	a.leafPages = slices.Delete(a.leafPages, index, index+1)
	a.retiredPages, a.retiredShards = append(a.retiredPages, int32(pageIndex)), allShards
	a.collectRetiredPages()
}

func (a *arena) isRetired(pageIndex int) bool {
	return slices.Contains(a.retiredPages, int32(pageIndex))
}

// collectRetiredPages frees the retired pages if their readers have finished,
// and reports whether it freed any.
func (a *arena) collectRetiredPages() bool {
	if len(a.retiredPages) == 0 {
		return false
	}
	if a.retiredShards = a.readers.removeIdleShards(a.retiredShards); a.retiredShards != 0 {
		return false
	}
	for _, pageIndex := range a.retiredPages {
		a.pushFreePage(pageIndex)
	}
	a.retiredPages = a.retiredPages[:0]
	return true
}

func (a *arena) pushFreePage(pageIndex int32) {
	a.pages[pageIndex].class = noClass
	a.addToList(&a.firstFreePage, int(pageIndex))
	a.freePageCount++
}
