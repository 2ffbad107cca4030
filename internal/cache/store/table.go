package store

import (
	"sort"
	"sync/atomic"
	"unsafe"

	"example.com/lodestar/internal/keyspace"
)

// position is a hash's coordinate in a table. It never falls as the hash rises.
type position uint32

const (
	positionBits  = 32
	positionCount = uint64(1) << positionBits
)

// getPosition maps the hash's high bits, as a fraction x, to (2x + x²) / 3. The
// slope doubles over the range, so leaves of one depth fill at different rates.
// With a uniform mapping they would all split together and be half empty together.
func getPosition(hash keyspace.Hash) position {
	x := uint64(hash >> 32)
	return position((2*x + x*x>>32) / 3)
}

// getFirstHash returns the lowest hash whose position is at least target.
func getFirstHash(target position) keyspace.Hash {
	return keyspace.Hash(sort.Search(1<<32, func(x int) bool { return getPosition(keyspace.Hash(x)<<32) >= target })) << 32
}

// directory maps the first depth bits of a position to a leaf, as in extendible
// hashing. A leaf of a smaller depth has several consecutive elements.
type directory struct {
	// segment holds the leaves and their entries.
	segment *segment
	depth   uint8
	leaves  []atomic.Uint32
}

func (d *directory) getIndex(target uint64) uint64 { return target >> ((positionBits - d.depth) & 63) }

func (d *directory) getElement(target position) *atomic.Uint32 {
	return &d.leaves[d.getIndex(uint64(target))]
}

func (d *directory) getLeafID(target position) cellID { return cellID(d.getElement(target).Load()) }

// table is the writer's state of one partition's index.
type table struct {
	*directory
	partition             keyspace.Partition
	sweepIndex            int // in segment.tables
	leafCount             int
	entryCount, liveBytes int64

	// In a dropped table, the leaves before freedPosition and the buckets of the
	// next leaf before freedBucketCount have been freed.
	freedPosition    uint64
	freedBucketCount int
	older            *table // the partition's previous dropped table
}

const (
	directoryElementBytes = 4
	// tableBytes is the heap memory of a table without its directory's elements.
	tableBytes = int(unsafe.Sizeof(table{})+unsafe.Sizeof(directory{})) + 16
	// maxDenseRatio is the most directory elements per leaf that uniform hashes need.
	maxDenseRatio = 8
)

type partitionRoot struct {
	epoch     atomic.Uint64
	directory atomic.Pointer[directory] // nil if the partition has no entries

	// Private to the writers. segment gets the partition's entries.
	segment *segment
	live    *table
}

// advanceEpoch invalidates the reads that may have seen an unlinked leaf.
func (r *partitionRoot) advanceEpoch() {
	r.epoch.Add(1)
	orderMemory()
}

// findLeaf returns the live leaf for hash, or nil if the partition has none.
func (s *segment) findLeaf(root *partitionRoot, hash keyspace.Hash) *leaf {
	d := root.directory.Load()
	if d == nil {
		return nil
	}
	return s.getLeaf(d.getLeafID(getPosition(hash)))
}

// linkLeaves points the directory elements of each leaf to it. The leaves that
// they replace may be freed afterwards.
func (s *segment) linkLeaves(t *table, ids ...cellID) {
	for _, id := range ids {
		l := s.getLeaf(id)
		for index := t.getIndex(uint64(l.firstPosition)); index < t.getIndex(l.getEnd()); index++ {
			t.leaves[index].Store(uint32(id))
		}
	}
	s.partitions[t.partition].advanceEpoch()
}

// createTable requires memory for one leaf.
func (s *segment) createTable(partition keyspace.Partition) {
	t := &table{directory: &directory{segment: s, leaves: make([]atomic.Uint32, 1)}, partition: partition, sweepIndex: len(s.tables), leafCount: 1}
	t.leaves[0].Store(uint32(s.allocateLeaf(leafHeader{partition: partition})))
	s.tables = append(s.tables, t)
	s.directoryBytes.Add(int64(tableBytes + directoryElementBytes))
	root := &s.partitions[partition]
	root.live = t
	root.directory.Store(t.directory)
	root.advanceEpoch()
}

// detachTable makes a live table's partition empty. It frees no cell.
func (s *segment) detachTable(t *table) {
	root := &s.partitions[t.partition]
	root.live = nil
	root.directory.Store(nil)
	root.advanceEpoch()
	s.addUsage(t, -t.entryCount, -t.liveBytes)
	s.directoryBytes.Add(-int64(tableBytes + len(t.leaves)*directoryElementBytes))

	lastIndex := len(s.tables) - 1
	last := s.tables[lastIndex]
	s.tables[t.sweepIndex], last.sweepIndex = last, t.sweepIndex
	s.tables[lastIndex], s.tables = nil, s.tables[:lastIndex]
}

// canSplitLeaf reports whether the directory has, or can get, one more bit for l.
func (s *segment) canSplitLeaf(t *table, l *leaf) bool {
	if l.depth < t.depth {
		return true
	}
	// A transfer in hash order needs a sparse directory for a while, and so do
	// keys chosen to collide. Those must not stop other partitions from growing.
	limit := s.maxDirectoryBytes
	if len(t.leaves) > t.leafCount*maxDenseRatio {
		limit /= 2
	}
	return int(s.directoryBytes.Load())+len(t.leaves)*directoryElementBytes <= limit
}

func (s *segment) doubleDirectory(t *table) {
	leaves := make([]uint32, 2*len(t.leaves))
	for index := range leaves {
		leaves[index] = t.leaves[index/2].Load()
	}
	s.directoryBytes.Add(int64(len(t.leaves) * directoryElementBytes))
	// The elements are not shared yet, so they were written without atomic
	// stores. atomic.Uint32 has the layout of uint32.
	t.directory = &directory{segment: s, depth: t.depth + 1, leaves: unsafe.Slice((*atomic.Uint32)(unsafe.Pointer(&leaves[0])), len(leaves))}
	s.partitions[t.partition].directory.Store(t.directory)
}

// splitLeaf replaces l with two leaves. It requires canSplitLeaf and memory for both.
func (s *segment) splitLeaf(t *table, l *leaf) {
	if l.depth == t.depth {
		s.doubleDirectory(t)
	}
	oldID := t.getLeafID(l.firstPosition)
	header := leafHeader{firstPosition: l.firstPosition, partition: l.partition, depth: l.depth + 1}
	lowerID := s.allocateLeaf(header)
	header.firstPosition += position(header.getSpan())
	upperID := s.allocateLeaf(header)
	halves := [2]*leaf{s.getLeaf(lowerID), s.getLeaf(upperID)}
	for _, entry := range s.collectEntries(l, 0) {
		s.insertSlot(halves[getPosition(entry.hash)>>(positionBits-header.depth)&1], entry.hash, entry.cell, entry.usage)
	}
	s.linkLeaves(t, lowerID, upperID)
	s.arena.freeCell(oldID)
	t.leafCount++
}

// shrinkTable frees the leaves that a removal from l made unnecessary.
func (s *segment) shrinkTable(t *table, l *leaf) {
	for l.depth > 0 && int(l.entryCount) <= s.maxLeafEntries/4 {
		sibling := s.getLeaf(t.getLeafID(l.firstPosition ^ position(l.getSpan())))
		if sibling.depth != l.depth || int(l.entryCount+sibling.entryCount) > s.maxLeafEntries/2 {
			return
		}
		s.mergeLeaves(t, sibling, l)
		l = sibling
	}
	if l.depth == 0 && l.entryCount == 0 {
		s.detachTable(t)
		s.arena.freeCell(t.getLeafID(0))
	}
}

// mergeLeaves moves the entries of source into its sibling, destination.
func (s *segment) mergeLeaves(t *table, destination, source *leaf) {
	destinationID, sourceID := t.getLeafID(destination.firstPosition), t.getLeafID(source.firstPosition)
	for _, entry := range s.collectEntries(source, 0) {
		lock := &s.locks[getTag(entry.hash)]
		lock.beginWrite()
		s.insertSlot(destination, entry.hash, entry.cell, entry.usage)
		lock.endWrite()
	}
	destination.firstPosition = min(destination.firstPosition, source.firstPosition)
	destination.depth--
	s.linkLeaves(t, destinationID)
	s.arena.freeCell(sourceID)
	t.leafCount--
}
