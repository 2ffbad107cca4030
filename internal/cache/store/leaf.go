package store

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/prefetch"
)

const (
	slotsPerBucket = 11
	maxLoadPercent = 90
	tagCount       = 256
	emptyTag       = 0
)

// getTag returns the nonzero byte of hash that a slot stores.
func getTag(hash keyspace.Hash) uint8 { return max(uint8(hash), 1) }

// bucket is one cache line of a leaf.
type bucket struct {
	tags [slotsPerBucket]uint8
	// overflowCount is the number of entries whose probe passed this bucket. It
	// stays at its maximum once it gets there.
	overflowCount uint8
	cells         [slotsPerBucket]cellID
	// usages packs a usage per slot. The writer's stores may overwrite a
	// reader's update, which affects only the order of eviction.
	usages uint64
}

// slotSet has bit 8*i for slot i below 8, and bit 8*i+1 for slot 8+i.
type slotSet uint64

const allSlots slotSet = 0x01010101_01030303

func (s slotSet) getFirst() int {
	bit := bits.TrailingZeros64(uint64(s))
	return bit>>3 | bit&1<<3
}

func (s slotSet) removeFirst() slotSet { return s & (s - 1) }

// matchTag returns exactly the slots that have tag.
func (b *bucket) matchTag(tag uint8) slotSet {
	const lowBits = 0x7f7f7f7f7f7f7f7f
	line := (*[cacheLineBytes]byte)(unsafe.Pointer(b))
	pattern := uint64(tag) * 0x0101010101010101
	first, second := binary.LittleEndian.Uint64(line[:])^pattern, binary.LittleEndian.Uint64(line[8:])^pattern
	// The high bit of each byte becomes 1 if that byte is zero.
	first = ^(first&lowBits + lowBits | first | lowBits)
	second = ^(second&lowBits + lowBits | second | lowBits)
	return slotSet(first>>7|second>>6) & allSlots
}

func (b *bucket) getOccupiedSlots() slotSet { return allSlots &^ b.matchTag(emptyTag) }

// leaf is a hash table for the keys of one partition whose positions start with
// one prefix. Only the first geometry.bucketCount buckets exist.
type leaf struct {
	leafHeader
	_       [cacheLineBytes - unsafe.Sizeof(leafHeader{})]byte
	buckets [maxLeafBytes/cacheLineBytes - 1]bucket
}

type leafHeader struct {
	firstPosition position
	partition     keyspace.Partition
	entryCount    uint16
	depth         uint8 // the length of the prefix in bits
}

// getBucket avoids the nil check of l.buckets[index], which loads the header: a
// second cache miss.
func (l *leaf) getBucket(index int) *bucket {
	return (*bucket)(unsafe.Add(unsafe.Pointer(l), (1+index)*cacheLineBytes))
}

// getSpan returns the number of positions that the leaf covers.
func (l *leafHeader) getSpan() uint64 { return positionCount >> l.depth }

// getEnd returns the position after the leaf's last, up to positionCount.
func (l *leafHeader) getEnd() uint64 { return uint64(l.firstPosition) + l.getSpan() }

func (g *geometry) getLeaf(id cellID) *leaf { return (*leaf)(g.getAddress(id, g.leafBytes)) }

// getHomeBucket uses hash bits that neither the tag nor the position uses, so
// insertion in hash order is spread over a leaf's buckets.
func (g *geometry) getHomeBucket(hash keyspace.Hash) int {
	return int(uint16(hash>>8)) * g.bucketCount >> 16
}

func (g *geometry) getNextBucket(index int) int {
	if index++; index == g.bucketCount {
		return 0
	}
	return index
}

// slot identifies one entry's index slot until its leaf changes. The zero slot
// means that there is none.
type slot struct {
	bucket *bucket
	index  int
}

func (s slot) getCell() cellID { return s.bucket.cells[s.index] }

// findKey returns the slot of key and decodes its entry into view.
func (g *geometry) findKey(l *leaf, hash keyspace.Hash, key []byte, view *entryView) slot {
	tag, bucketIndex := getTag(hash), g.getHomeBucket(hash)
	for range g.bucketCount {
		b := l.getBucket(bucketIndex)
		for matches := b.matchTag(tag); matches != 0; matches = matches.removeFirst() {
			index := matches.getFirst()
			if g.decodeEntry(b.cells[index], view); string(view.getKey()) == string(key) {
				return slot{b, index}
			}
		}
		if b.overflowCount == 0 {
			break
		}
		bucketIndex = g.getNextBucket(bucketIndex)
	}
	return slot{}
}

// insertSlot requires a leaf that is not full. If readers can reach the leaf,
// the caller holds the sequence lock of the hash's tag.
func (g *geometry) insertSlot(l *leaf, hash keyspace.Hash, cell cellID, initial usage) {
	for bucketIndex := g.getHomeBucket(hash); ; bucketIndex = g.getNextBucket(bucketIndex) {
		b := l.getBucket(bucketIndex)
		if empty := b.matchTag(emptyTag); empty != 0 {
			index := empty.getFirst()
			b.cells[index], b.tags[index] = cell, getTag(hash)
			slot{b, index}.setUsage(initial)
			l.entryCount++
			return
		}
		if b.overflowCount < math.MaxUint8 {
			b.overflowCount++
		}
	}
}

// removeSlot requires the sequence lock of the hash's tag.
func (g *geometry) removeSlot(l *leaf, hash keyspace.Hash, target slot) {
	target.bucket.tags[target.index] = emptyTag
	l.entryCount--
	for bucketIndex := g.getHomeBucket(hash); l.getBucket(bucketIndex) != target.bucket; bucketIndex = g.getNextBucket(bucketIndex) {
		if b := l.getBucket(bucketIndex); b.overflowCount < math.MaxUint8 {
			b.overflowCount--
		}
	}
}

func (s *segment) allocateLeaf(header leafHeader) cellID {
	id := s.arena.allocateCell(leafClass)
	l := s.getLeaf(id)
	l.leafHeader = header
	clear(l.buckets[:s.bucketCount])
	return id
}

// leafEntry is a copy of a slot, with its entry's hash and the size of its key
// and value.
type leafEntry struct {
	hash      keyspace.Hash
	cell      cellID
	liveBytes int32
	usage     usage
}

// collectEntries returns the entries of l with at least minFrequency. The
// result is valid until the next call of it or of listSlots.
func (s *segment) collectEntries(l *leaf, minFrequency usage) []leafEntry {
	return s.hashEntries(s.listSlots(l, minFrequency))
}

// listSlots is collectEntries without the hashes and sizes, so it reads no cell.
func (s *segment) listSlots(l *leaf, minFrequency usage) []leafEntry {
	entries := s.scratch[:0]
	for bucketIndex := range s.bucketCount {
		b := l.getBucket(bucketIndex)
		for slots := b.getOccupiedSlots(); slots != 0; slots = slots.removeFirst() {
			current := slot{b, slots.getFirst()}
			if state := current.getUsage(); state.getFrequency() >= minFrequency {
				entries = append(entries, leafEntry{cell: current.getCell(), usage: state})
			}
		}
	}
	s.scratch = entries
	return entries
}

// hashEntries sets the hash and the size of each of entries, which it returns.
func (s *segment) hashEntries(entries []leafEntry) []leafEntry {
	var view entryView
	for index := range entries {
		if index%groupSize == 0 {
			s.prefetchEntries(entries[index:], typicalKeyEnd)
		}
		entry := &entries[index]
		s.decodeEntry(entry.cell, &view)
		entry.hash, entry.liveBytes = s.hashKey(view.getKey()), int32(view.getLiveBytes())
	}
	return entries
}

// typicalKeyEnd is the prefix of a cell that is prefetched to read its key.
const typicalKeyEnd = 32

// prefetchEntries requests up to maxBytes of each of the first groupSize entries.
func (g *geometry) prefetchEntries(entries []leafEntry, maxBytes int) {
	var cells [groupSize]prefetch.Range
	entries = entries[:min(len(entries), groupSize)]
	for index, entry := range entries {
		address, size := g.getCell(entry.cell)
		cells[index] = prefetch.Range{Address: address, Size: min(size, maxBytes)}
	}
	prefetch.Prefixes(cells[:len(entries)])
}
