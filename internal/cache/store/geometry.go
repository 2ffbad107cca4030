package store

import (
	"fmt"
	"math/bits"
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
	// writerHeapBytes covers the size classes and the writer's scratch space.
	writerHeapBytes = 64 << 10

	hugePageBytes = 2 << 20
	// smallPageBytes is the prefix of the mapping that does not use huge pages,
	// so that an almost empty Store stays small.
	smallPageBytes = 8 << 20
)

// cellID is a page index followed by cellIndexBits of index within the page.
type cellID uint32

// noCell is no cell's ID: metadata leaves room for fewer than 1<<20 pages.
const noCell = ^cellID(0)

func makeCellID(pageIndex, cellIndex int) cellID { return cellID(pageIndex<<cellIndexBits | cellIndex) }
func (id cellID) getPageIndex() int              { return int(id >> cellIndexBits) }
func (id cellID) getCellIndex() int              { return int(id % maxCellsPerPage) }

// geometry is the division of the memory limit, and the mappings that hold it.
type geometry struct {
	base        unsafe.Pointer // the first page
	cellSizes   []uint16       // by page; apart from pages so that readers' cache holds it
	pageShift   uint
	pageCount   int
	leafBytes   int
	bucketCount int // per leaf
	chunkBytes  int

	maxLeafEntries   int
	reservePageCount int
	directoryBudget  int
	historyBytes     int
	fixedBytes       int

	pages    []page
	history  []uint8
	mappings [][]byte
}

func planGeometry(limit, partitionCount, fixedBytes int) geometry {
	var g geometry
	// Each size class wastes about a page, and each page wastes half a cell. The
	// sum is smallest for a page size near the square root of the limit.
	g.pageShift = uint(min(max((bits.Len(uint(limit))+1)/2, minPageShift), maxPageShift))
	g.chunkBytes = max(512, 1<<g.pageShift/16)
	// The first leaves of all partitions take at most 1/16 of the limit, if possible.
	g.leafBytes = min(max(1<<bits.Len(uint(limit/partitionCount/32)), minLeafBytes), maxLeafBytes)
	g.bucketCount = g.leafBytes/cacheLineBytes - 1
	g.maxLeafEntries = g.bucketCount * slotsPerBucket * maxLoadPercent / 100
	g.reservePageCount = min(limit/128, 2<<20) >> g.pageShift
	g.directoryBudget = limit/g.leafBytes*16 + min(partitionCount, limit/g.leafBytes/2)*tableBytes
	g.historyBytes = limit / 128

	const pageMetadataBytes = int(unsafe.Sizeof(page{})) + 2
	g.fixedBytes = fixedBytes + limit>>g.pageShift*pageMetadataBytes + guardBytes
	g.pageCount = (limit - g.fixedBytes - g.directoryBudget - g.historyBytes) >> g.pageShift
	return g
}

func (g *geometry) mapMemory() error {
	pageBytes := g.pageCount << g.pageShift
	descriptorBytes := g.pageCount * int(unsafe.Sizeof(page{}))
	for _, size := range []int{pageBytes + guardBytes, descriptorBytes + g.pageCount*2 + g.historyBytes} {
		mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
		if err != nil {
			g.unmapMemory()
			return err
		}
		g.mappings = append(g.mappings, mapping)
	}
	data, metadata := g.mappings[0], g.mappings[1]
	if pageBytes > smallPageBytes {
		adviseHugePages(data[smallPageBytes:pageBytes])
	}
	g.base = unsafe.Pointer(&data[0])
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

// getResidentPageBytes returns an upper bound on the memory behind the first
// pageCount pages.
func (g *geometry) getResidentPageBytes(pageCount int) int {
	size := pageCount << g.pageShift
	if size > smallPageBytes {
		size = min(size+hugePageBytes, g.pageCount<<g.pageShift)
	}
	return size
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
