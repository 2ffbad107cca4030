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
	// The hot tiers are shares of each leaf's entries, because in a store that never evicts,
	// every entry is eventually read. Together they have room for at least minHotCount.
	hottestShareDivisor = 128
	hotShareDivisor     = 32
	minHotCount         = 8
)

// Scan appends to destination the ranked entries (wire.ParseRankedEntry) of
// partition whose hash is at least cursor and, unless isLast, less than next.
// A complete scan starts at cursor 0 and continues from next until isLast. It
// returns each entry that stays resident exactly once. A cursor is valid in any
// Store. It returns only the entries that are in tier when it passes them.
//
// Scan appends at most maxBytes, unless the entries of its first hash are
// larger. Its work is bounded, so it may append nothing without being last. It
// marks nothing as read.
func (s *Store) Scan(partition keyspace.Partition, cursor keyspace.Hash, tier wire.Tier, maxBytes int, destination []byte) (_ []byte, next keyspace.Hash, isLast bool) {
	t := s.partitions[partition].live
	if t == nil {
		return destination, math.MaxUint64, true
	}
	return t.segment.scanTable(t, cursor, tier, maxBytes, destination)
}

func (s *segment) scanTable(t *table, cursor keyspace.Hash, tier wire.Tier, maxBytes int, destination []byte) (_ []byte, next keyspace.Hash, isLast bool) {
	output := scanOutput{data: destination}
	meanEntryBytes := int(t.liveBytes/max(t.entryCount, 1)) + maxEncodingOverhead/2
	nextPosition := getPosition(cursor)
	for leafIndex := range maxScanBuckets / s.bucketCount {
		l := s.getLeaf(t.getLeafID(nextPosition))
		entries := s.listTier(l, tier)
		// A whole leaf needs no hashes, so a scan ends between leaves if it can.
		isWhole := leafIndex > 0 || cursor <= getFirstHash(l.firstPosition)
		if !isWhole || output.size+len(entries)*meanEntryBytes > maxBytes || !s.appendEntries(&output, entries, maxBytes) {
			if output.size > 0 {
				break
			}
			entries = slices.DeleteFunc(s.hashEntries(entries), func(entry leafEntry) bool { return entry.hash < cursor })
			count := selectLowestHashes(entries, maxBytes)
			if s.appendEntries(&output, entries[:count], math.MaxInt); count < len(entries) {
				return output.data, entries[count].hash, false
			}
		}
		if l.getEnd() > uint64(getPosition(math.MaxUint64)) {
			return output.data, math.MaxUint64, true
		}
		nextPosition = position(l.getEnd())
	}
	return output.data, getFirstHash(nextPosition), false
}

// listTier is listSlots for the entries of tier.
func (s *segment) listTier(l *leaf, tier wire.Tier) []leafEntry {
	if tier == wire.TierAll {
		return s.listSlots(l, frequencyTombstone)
	}
	firstRank, endRank := 0, max(int(l.entryCount)/hotShareDivisor, minHotCount)
	switch hottestCount := endRank * hotShareDivisor / hottestShareDivisor; tier {
	case wire.TierHottest:
		endRank = hottestCount
	case wire.TierHot:
		firstRank = hottestCount
	default:
	}
	return selectRanks(s.listSlots(l, frequencyReadOnce), firstRank, endRank)
}

// selectRanks keeps the entries from firstRank to before endRank, in the stable order of falling frequency.
func selectRanks(entries []leafEntry, firstRank, endRank int) []leafEntry {
	var nextRanks [maxFrequency + 1]int
	for _, entry := range entries {
		nextRanks[entry.usage.getFrequency()]++
	}
	higherCount := 0
	for frequency, count := range slices.Backward(nextRanks[:]) {
		nextRanks[frequency] = higherCount
		higherCount += count
	}
	return slices.DeleteFunc(entries, func(entry leafEntry) bool {
		rank := nextRanks[entry.usage.getFrequency()]
		nextRanks[entry.usage.getFrequency()]++
		return rank < firstRank || rank >= endRank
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

// scanOutput is the destination of a scan, and the bytes appended to it.
type scanOutput struct {
	data []byte
	size int
}

// appendEntries appends all of entries, or none if output would exceed maxBytes.
func (s *segment) appendEntries(output *scanOutput, entries []leafEntry, maxBytes int) (isAppended bool) {
	data, start := output.data, len(output.data)-output.size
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
		if len(data)-start+view.keySize+view.valueSize+maxEncodingOverhead > maxBytes {
			return false
		}
		offset := len(data)
		data = s.appendEntry(data, &view)
		wire.SetFrequency(data[offset:], entries[index].usage.exportFrequency())
	}
	output.data, output.size = data, len(data)-start
	return true
}

func (s *segment) appendEntry(destination []byte, view *entryView) []byte {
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
