package store

import (
	"fmt"
	"math/bits"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	minPageShift = 12
	maxPageShift = 16
	minCellBytes = 16
	minLeafBytes = 512
	maxLeafBytes = 4096

	cellIndexBits   = 12
	maxCellsPerPage = 1 << cellIndexBits

	// guardBytes follows the last page and covers the longest read that a torn
	// cell header can cause. It is never written.
	guardBytes = 16 << 10
	// writerHeapBytes covers a segment's size classes and scratch space.
	writerHeapBytes = 64 << 10

	hugePageBytes = 2 << 20
	// smallPageBytes is the memory, over all segments, that does not use huge pages,
	// so that an almost empty Store stays small.
	smallPageBytes = 8 << 20
	// writableStepCount divides a segment's share. Each step blocks the page faults of other threads, so they are few.
	writableStepCount = 8

	mappingFlags = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE
)

// cellID is a page index followed by cellIndexBits of index within the page.
type cellID uint32

const (
	// noCell is no cell's ID, because a segment has at most maxSegmentPages.
	noCell          = ^cellID(0)
	maxSegmentPages = 1<<(32-cellIndexBits) - 1
)

func makeCellID(pageIndex, cellIndex int) cellID { return cellID(pageIndex<<cellIndexBits | cellIndex) }
func (id cellID) getPageIndex() int              { return int(id >> cellIndexBits) }
func (id cellID) getCellIndex() int              { return int(id % maxCellsPerPage) }

// geometry is the layout of a segment, and the mappings that hold it.
type geometry struct {
	base        unsafe.Pointer // the first page
	cellSizes   []uint16       // by page; apart from pages so that readers' cache holds it
	pageShift   uint
	pageCount   int // the address space, of which the pool grants a prefix
	leafBytes   int
	bucketCount int // per leaf
	chunkBytes  int

	maxLeafEntries   int
	reservePageCount int
	historyBytes     int
	// smallPrefixBytes is the segment's part of smallPageBytes.
	smallPrefixBytes int
	// writableStepBytes is the unit in which the pages become writable.
	writableStepBytes int

	// isShared is true if the mappings are of a file.
	isShared bool
	data     []byte // the pages, aligned to a huge page
	pages    []page
	history  []uint8
	mappings [][]byte
}

const pageMetadataBytes = int(unsafe.Sizeof(page{})) + 2

// planGeometry returns the layout of each of segmentCount segments. Any one may use all of limit that it can address.
func planGeometry(limit, partitionCount, segmentCount int) geometry {
	var g geometry
	share := limit / segmentCount
	// Each size class wastes about a page, and each page wastes half a cell. The
	// sum is smallest for a page size near the square root of the limit.
	g.pageShift = uint(min(max((bits.Len(uint(share))+1)/2, minPageShift), maxPageShift))
	g.chunkBytes = max(512, 1<<g.pageShift/16)
	// The first leaves of all partitions take at most 1/16 of the limit, if possible.
	g.leafBytes = min(max(1<<bits.Len(uint(limit/partitionCount/32)), minLeafBytes), maxLeafBytes)
	g.bucketCount = g.leafBytes/cacheLineBytes - 1
	g.maxLeafEntries = g.bucketCount * slotsPerBucket * maxLoadPercent / 100
	g.reservePageCount = min(share/128, 2<<20) >> g.pageShift
	g.historyBytes = share / 128
	g.smallPrefixBytes = max(smallPageBytes/segmentCount/hugePageBytes, 1) * hugePageBytes
	g.writableStepBytes = roundUp(share/writableStepCount, hugePageBytes)
	g.pageCount = min(limit>>g.pageShift, maxSegmentPages)
	return g
}

// getMetadataBytes returns the size of the page descriptors, the cell sizes and the history.
func (g *geometry) getMetadataBytes() int { return g.pageCount*pageMetadataBytes + g.historyBytes }

// mapMemory maps anonymous pages read-only (see segment.resizeWritablePrefix), or file from fileOffset on, unless that is nil.
func (g *geometry) mapMemory(file *os.File, fileOffset int) error {
	pageBytes := g.pageCount << g.pageShift
	descriptorBytes := g.pageCount * int(unsafe.Sizeof(page{}))
	for _, request := range []struct{ size, protection int }{
		{hugePageBytes + roundUp(pageBytes+guardBytes, hugePageBytes), unix.PROT_READ},
		{g.getMetadataBytes(), unix.PROT_READ | unix.PROT_WRITE},
	} {
		mapping, err := unix.Mmap(-1, 0, request.size, request.protection, mappingFlags)
		if err != nil {
			g.unmapMemory()
			return err
		}
		g.mappings = append(g.mappings, mapping)
	}
	data, metadata := g.mappings[0], g.mappings[1]
	g.data = data[-uintptr(unsafe.Pointer(&data[0]))%hugePageBytes:][:pageBytes]
	if g.isShared = file != nil; g.isShared {
		if err := g.mapFile(file, fileOffset, metadata); err != nil {
			g.unmapMemory()
			return err
		}
	}
	if pageBytes > g.smallPrefixBytes {
		adviseHugePages(g.data[g.smallPrefixBytes:])
	}
	g.base = unsafe.Pointer(&g.data[0])
	g.pages = unsafe.Slice((*page)(unsafe.Pointer(&metadata[0])), g.pageCount)
	g.cellSizes = unsafe.Slice((*uint16)(unsafe.Pointer(&metadata[descriptorBytes])), g.pageCount)
	g.history = metadata[descriptorBytes+g.pageCount*2:]
	return nil
}

func (g *geometry) unmapMemory() {
	for _, mapping := range g.mappings {
		if err := unix.Munmap(mapping); err != nil {
			panic(fmt.Sprintf("store: unmap %d bytes: %v", len(mapping), err))
		}
	}
	*g = geometry{}
}

// getAddress returns the address of a cell of cellBytes. It is within a page
// for any arguments.
func (g *geometry) getAddress(id cellID, cellBytes int) unsafe.Pointer {
	shift := g.pageShift & 63
	return unsafe.Add(g.base, min(id.getPageIndex(), g.pageCount-1)<<shift+id.getCellIndex()*cellBytes&(1<<shift-1))
}

func (g *geometry) getCellSizeElement(id cellID) *uint16 {
	return &g.cellSizes[min(id.getPageIndex(), g.pageCount-1)]
}

// getCell returns the address and size of a cell.
func (g *geometry) getCell(id cellID) (unsafe.Pointer, int) {
	size := int(*g.getCellSizeElement(id))
	return g.getAddress(id, size), size
}

func getBytes(address unsafe.Pointer, size int) []byte { return unsafe.Slice((*byte)(address), size) }
