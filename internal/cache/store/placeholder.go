package store

import (
	"bytes"

	"example.com/lodestar/internal/keyspace"
)

// A placeholder is what remains of a discarded entry: its key and read frequency, with KindInvalidated and a
// version below the family's floor. It is evicted like any entry, and any current version replaces it.

const (
	// maxSweptEntries bounds the entries that one step of a SweepCursor decodes.
	maxSweptEntries = 4096
	// slotsPerDecodedEntry is the number of slots that can be skipped in the time of decoding one entry.
	slotsPerDecodedEntry = 16
)

// Rank orders entries by their reads. From RankReadTwice on, each rank stands for twice the reads.
type Rank uint8

// The ranks. Only an absent key that was read at most once is below RankNeverRead.
const (
	RankNeverRead = Rank(frequencyNeverRead)
	RankReadTwice = Rank(frequencyReadTwice)
	RankCount     = Rank(maxFrequency) + 1
)

// SweepCursor is a position in a pass over all partitions. The zero value is the start.
type SweepCursor struct {
	partition int
	next      position
}

// advanceSweepCursor calls visit for the next leaves, until their costs add up to maxSweptEntries. It reports whether any remain.
func (s *Store) advanceSweepCursor(cursor *SweepCursor, visit func(*partitionRoot, *leaf) (cost int)) (hasMore bool) {
	for cost := 0; cost < maxSweptEntries && cursor.partition < len(s.partitions); cost++ {
		end := positionCount
		if root := &s.partitions[cursor.partition]; root.live != nil {
			l := root.segment.getLeaf(root.live.getLeafID(cursor.next))
			end = l.getEnd()
			cost += visit(root, l)
		}
		if cursor.next = position(end % positionCount); cursor.next == 0 {
			cursor.partition++
		}
	}
	return cursor.partition < len(s.partitions)
}

// SweepDiscarded frees some of the hidden entries in bounded time, and reports whether more may remain.
// It leaves a placeholder for those that shouldKeep selects. floor is the version floor of key. shouldKeep must not call s.
func (s *Store) SweepDiscarded(cursor *SweepCursor, shouldKeep func(key []byte, floor keyspace.Version, rank Rank) bool) (hasMore bool) {
	type change struct {
		key    []byte
		isKept bool
	}
	var changes []change
	var view entryView
	floors := s.getFamilyFloors()
	return s.advanceSweepCursor(cursor, func(root *partitionRoot, l *leaf) int {
		entries := root.segment.listSlots(l, frequencyTombstone)
		changes = changes[:0]
		for _, entry := range entries {
			root.segment.decodeEntry(entry.cell, &view)
			floor := floors.raiseToFloor(view.getKey(), view.version)
			if floor == view.version {
				continue
			}
			if isKept := shouldKeep(view.getKey(), floor, Rank(entry.usage.getFrequency())); !isKept || view.kind != keyspace.KindInvalidated {
				changes = append(changes, change{bytes.Clone(view.getKey()), isKept})
			}
		}
		// A change can move or evict other entries, and merge leaves.
		for _, current := range changes {
			root.segment.freeDiscarded(root, current.key, current.isKept)
		}
		return len(entries)
	})
}

// freeDiscarded removes the entry of key, if there is one, or replaces it with a placeholder.
func (s *segment) freeDiscarded(root *partitionRoot, key []byte, keepsPlaceholder bool) {
	var view entryView
	hash := s.hashKey(key)
	l, found := s.findEntry(root, hash, key, &view)
	switch {
	case found.bucket == nil:
	case keepsPlaceholder:
		placeholder := keyspace.Entry{Key: key, Version: view.version, Kind: keyspace.KindInvalidated}
		s.replaceEntry(root, hash, found, &view, &placeholder, found.getUsage().getFrequency() <= frequencyNeverRead)
	default:
		s.removeEntry(l, hash, found, &view)
	}
}

func (s *segment) findEntry(root *partitionRoot, hash keyspace.Hash, key []byte, view *entryView) (*leaf, slot) {
	l := s.findLeaf(root, hash)
	if l == nil {
		return nil, slot{}
	}
	return l, s.findKey(l, hash, key, view)
}

// ListPlaceholders returns the keys of the next placeholders of family that have at least minRank: those of one leaf, or none.
// Its work is bounded, and it marks nothing as read.
func (s *Store) ListPlaceholders(cursor *SweepCursor, family string, minRank Rank) (keys [][]byte, hasMore bool) {
	var view entryView
	hasMore = s.advanceSweepCursor(cursor, func(root *partitionRoot, l *leaf) int {
		entries := root.segment.listSlots(l, usage(minRank))
		for _, entry := range entries {
			if root.segment.decodeEntry(entry.cell, &view); s.isPlaceholder(&view) && string(keyspace.GetFamily(view.getKey())) == family {
				keys = append(keys, bytes.Clone(view.getKey()))
			}
		}
		if len(keys) > 0 {
			return maxSweptEntries
		}
		return len(entries) + int(l.entryCount)/slotsPerDecodedEntry
	})
	return keys, hasMore
}

// HasPlaceholder reports whether key has one. It marks nothing as read.
func (s *Store) HasPlaceholder(partition keyspace.Partition, key []byte) bool {
	root := &s.partitions[partition]
	if root.live == nil {
		return false
	}
	var view entryView
	_, found := root.segment.findEntry(root, root.segment.hashKey(key), key, &view)
	return found.bucket != nil && s.isPlaceholder(&view)
}

func (s *Store) isPlaceholder(view *entryView) bool {
	return view.kind == keyspace.KindInvalidated && s.getFamilyFloors().isDiscarded(view.getKey(), view.version)
}
