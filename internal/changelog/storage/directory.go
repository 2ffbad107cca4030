package storage

import (
	"fmt"
	"math"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	slotsPerGroup  = 4
	slotGroupCount = keyspace.SlotCount / slotsPerGroup
	chainCount     = 256
	// An index pays off for an entry of minIndexedRecords or more, and a
	// subscription of maxIndexedGroups or fewer.
	minIndexedRecords = 128
	maxIndexedGroups  = 128
)

// slotGroup is slotsPerGroup adjacent slots.
type slotGroup uint16

// SlotSet is the slots of a subscription.
type SlotSet struct {
	bitmap [keyspace.SlotCount / 64]uint64
	// groups lists the groups that have a member, until it exceeds maxIndexedGroups.
	groups []slotGroup
}

// Add adds slot to the set.
func (s *SlotSet) Add(slot keyspace.Slot) {
	s.bitmap[slot/64] |= 1 << (slot % 64)
	if group := slotGroup(slot / slotsPerGroup); len(s.groups) <= maxIndexedGroups && !slices.Contains(s.groups, group) {
		s.groups = append(s.groups, group)
	}
}

func (s *SlotSet) contains(slot keyspace.Slot) bool { return s.bitmap[slot/64]&(1<<(slot%64)) != 0 }

// recordNumber counts an entry's records from 1. 0 ends a chain.
type recordNumber uint16

type recordLocation struct {
	end  uint32 // in payload
	slot keyspace.Slot
	// previous is the previous record in this one's chain.
	previous recordNumber
}

// groupIndex finds an entry's records of one slot group. A node of a large fleet
// follows under 1% of the records, so it should not visit each of them.
type groupIndex struct {
	isPresent [slotGroupCount / 64]uint64
	// chains holds the last record of the groups that are equal modulo chainCount.
	chains [chainCount]recordNumber
}

// BuildDirectory validates and locates the entry's records, once.
func (e *CachedEntry) BuildDirectory() error {
	if e.Kind != CommandRecords || e.directory != nil {
		return nil
	}
	directory := make([]recordLocation, 0, min(int(e.Count), len(e.Payload)))
	var record keyspace.Record
	for remainder := e.Payload; len(remainder) > 0; {
		var err error
		if remainder, err = wire.ParseRecord(remainder, &record); err != nil {
			return fmt.Errorf("%w: entry %d: %w", errCorrupt, e.GetIndex(), err)
		}
		directory = append(directory, recordLocation{end: uint32(len(e.Payload) - len(remainder)), slot: record.Slot})
	}
	if len(directory) != int(e.Count) {
		return fmt.Errorf("%w: entry %d has %d records, expected %d", errCorrupt, e.GetIndex(), len(directory), e.Count)
	}
	if e.directory = directory; len(directory) >= minIndexedRecords && len(directory) <= math.MaxUint16 {
		e.groups = buildGroupIndex(directory)
	}
	return nil
}

func buildGroupIndex(directory []recordLocation) *groupIndex {
	x := new(groupIndex)
	for index := range directory {
		group := directory[index].slot / slotsPerGroup
		x.isPresent[group/64] |= 1 << (group % 64)
		chain := &x.chains[group%chainCount]
		directory[index].previous, *chain = *chain, recordNumber(index+1)
	}
	return x
}

// AppendRecords appends the records in slots, except for the entry's first
// skippedCount. It requires the directory, and parses no record.
func (e *CachedEntry) AppendRecords(destination []byte, slots *SlotSet, skippedCount int) []byte {
	if e.groups == nil || len(slots.groups) > maxIndexedGroups {
		for index := skippedCount; index < len(e.directory); index++ {
			if slots.contains(e.directory[index].slot) {
				destination = append(destination, e.getRecord(index)...)
			}
		}
		return destination
	}
	numbers := make([]recordNumber, 0, 64)
	for _, group := range slots.groups {
		if e.groups.isPresent[group/64]&(1<<(group%64)) == 0 {
			continue
		}
		for number := e.groups.chains[group%chainCount]; int(number) > skippedCount; number = e.directory[number-1].previous {
			if slot := e.directory[number-1].slot; slotGroup(slot/slotsPerGroup) == group && slots.contains(slot) {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		destination = append(destination, e.getRecord(int(number-1))...)
	}
	return destination
}

func (e *CachedEntry) getRecord(index int) []byte {
	var start uint32
	if index > 0 {
		start = e.directory[index-1].end
	}
	return e.Payload[start:e.directory[index].end]
}
