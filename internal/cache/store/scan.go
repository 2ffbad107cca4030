package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// maxScanBuckets bounds the work of one Scan.
	maxScanBuckets = 4096
	// maxEncodingOverhead bounds what wire.AppendEntry adds to a key and a value.
	maxEncodingOverhead = 1 + binary.MaxVarintLen64 + 2 + 3
	// A hot scan returns at most 1/hotShareDivisor of a leaf's entries, or minHotCount
	// if that is more. In a store that never evicts, every entry is eventually read.
	hotShareDivisor = 32
	minHotCount     = 8
)

// Scan appends to destination the wire.AppendEntry encodings of the entries of
// partition whose hash is at least cursor and, unless isLast, less than next.
// A complete scan starts at cursor 0 and continues from next until isLast. It
// returns each entry that stays resident exactly once. A cursor is valid in any
// Store. With isHotOnly, Scan returns only the most frequently read entries.
//
// Scan appends at most maxBytes, unless the entries of its first hash are
// larger. Its work is bounded, so it may append nothing without being last. It
// marks nothing as read.
func (s *Store) Scan(partition keyspace.Partition, cursor keyspace.Hash, isHotOnly bool, maxBytes int, destination []byte) (entries []byte, next keyspace.Hash, isLast bool) {
	next, isLast = s.ScanByUsage(partition, cursor, isHotOnly, maxBytes, &destination, &destination)
	return destination, next, isLast
}

// ScanByUsage is Scan with one destination for the entries that were read
// recently and one for the others. The two may be the same.
func (s *Store) ScanByUsage(partition keyspace.Partition, cursor keyspace.Hash, isHotOnly bool, maxBytes int, read, unread *[]byte) (next keyspace.Hash, isLast bool) {
	t := s.partitions[partition].live
	if t == nil {
		return math.MaxUint64, true
	}
	output := scanOutput{read: read, unread: unread}
	meanEntryBytes := int(t.liveBytes/max(t.entryCount, 1)) + maxEncodingOverhead/2
	nextPosition := getPosition(cursor)
	for leafIndex := range maxScanBuckets / s.bucketCount {
		l := s.getLeaf(t.getLeafID(nextPosition))
		var entries []leafEntry
		if isHotOnly {
			entries = selectMostFrequent(s.listSlots(l, frequencyReadOnce), max(int(l.entryCount)/hotShareDivisor, minHotCount))
		} else {
			entries = s.listSlots(l, frequencyTombstone)
		}
		// A whole leaf needs no hashes, so a scan ends between leaves if it can.
		isWhole := leafIndex > 0 || cursor <= getFirstHash(l.firstPosition)
		if !isWhole || output.size+len(entries)*meanEntryBytes > maxBytes || !s.appendEntries(&output, entries, maxBytes) {
			if output.size > 0 {
				break
			}
			entries = slices.DeleteFunc(s.hashEntries(entries), func(entry leafEntry) bool { return entry.hash < cursor })
			count := selectLowestHashes(entries, maxBytes)
			if s.appendEntries(&output, entries[:count], math.MaxInt); count < len(entries) {
				return entries[count].hash, false
			}
		}
		if l.getEnd() > uint64(getPosition(math.MaxUint64)) {
			return math.MaxUint64, true
		}
		nextPosition = position(l.getEnd())
	}
	return getFirstHash(nextPosition), false
}

// selectMostFrequent keeps at most maxCount of entries.
func selectMostFrequent(entries []leafEntry, maxCount int) []leafEntry {
	if len(entries) <= maxCount {
		return entries
	}
	var quotas [maxFrequency + 1]int
	for _, entry := range entries {
		quotas[entry.usage.getFrequency()]++
	}
	for frequency, count := range slices.Backward(quotas[:]) {
		quotas[frequency] = min(count, maxCount)
		maxCount -= quotas[frequency]
	}
	return slices.DeleteFunc(entries, func(entry leafEntry) bool {
		quota := &quotas[entry.usage.getFrequency()]
		*quota--
		return *quota < 0
	})
}

// selectLowestHashes returns how many entries fit in maxBytes. Unless all do, it
// sorts them by hash. It never separates equal hashes, and it selects the first
// hash whatever its size.
func selectLowestHashes(entries []leafEntry, maxBytes int) int {
	size := 0
	for _, entry := range entries {
		size += int(entry.liveBytes) + maxEncodingOverhead
	}
	if size <= maxBytes {
		return len(entries)
	}
	slices.SortFunc(entries, func(a, b leafEntry) int { return cmp.Compare(a.hash, b.hash) })
	count := 0
	for index, entry := range entries {
		maxBytes -= int(entry.liveBytes) + maxEncodingOverhead
		if maxBytes < 0 && count > 0 {
			break
		}
		if index+1 == len(entries) || entries[index+1].hash != entry.hash {
			count = index + 1
		}
	}
	return count
}

// scanOutput is the destinations of a scan, and the bytes appended to them.
type scanOutput struct {
	read, unread *[]byte
	size         int
}

// appendEntries appends all of entries, or none if output would exceed maxBytes.
func (s *Store) appendEntries(output *scanOutput, entries []leafEntry, maxBytes int) (isAppended bool) {
	readSize, unreadSize, size := len(*output.read), len(*output.unread), output.size
	var view entryView
	s.prefetchEntries(entries, math.MaxInt)
	for index := range entries {
		if ahead := index + groupSize; index%groupSize == 0 && ahead < len(entries) {
			s.prefetchEntries(entries[ahead:], math.MaxInt)
		}
		s.decodeEntry(entries[index].cell, &view)
		if s.getFamilyFloors().isDiscarded(view.getKey(), view.version) {
			continue
		}
		if size+view.keySize+view.valueSize+maxEncodingOverhead > maxBytes {
			*output.read, *output.unread = (*output.read)[:readSize], (*output.unread)[:unreadSize]
			return false
		}
		destination := output.unread
		if entries[index].usage.getFrequency() >= frequencyReadOnce {
			destination = output.read
		}
		size -= len(*destination)
		*destination = s.appendEntry(*destination, &view)
		size += len(*destination)
	}
	output.size = size
	return true
}

func (s *Store) appendEntry(destination []byte, view *entryView) []byte {
	entry := keyspace.Entry{Key: view.getKey(), Version: view.version, Kind: view.kind}
	if view.chunkCount == 0 {
		entry.Value = getBytes(unsafe.Add(view.key, view.keySize), view.valueSize)
	} else {
		// Assemble the value in destination's spare capacity, after the space
		// of the encoded key. AppendEntry then moves it to its final offset.
		start := len(destination) + maxEncodingOverhead + view.keySize
		destination = slices.Grow(destination, maxEncodingOverhead+view.keySize+view.valueSize)
		entry.Value = destination[start : start+view.valueSize]
		s.copyValue(entry.Value, view)
	}
	return wire.AppendEntry(destination, &entry)
}
