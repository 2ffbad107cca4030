package store

import (
	"fmt"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// PutMode says whether Put may create an entry, and at whose expense.
type PutMode uint8

const (
	// PutUpdate replaces a resident entry and creates none. It is not a use.
	PutUpdate PutMode = iota
	// PutDemanded stores an entry that a reader requested, evicting if necessary.
	PutDemanded
	// PutSpeculative creates an entry only in free memory or by evicting entries
	// that were never read. It is not a use.
	PutSpeculative
	// PutHot stores an entry that was read once elsewhere, evicting if necessary.
	// Each mode after it stands for the next frequency.
	PutHot
)

// GetCopyMode returns the mode for an entry to which a Scan gave frequency.
func GetCopyMode(frequency wire.Frequency) PutMode { return PutSpeculative + PutMode(frequency) }

// getFrequency requires a mode of PutHot or later.
func (m PutMode) getFrequency() usage { return min(frequencyReadOnce+usage(m-PutHot), maxFrequency) }

// PutResult is the outcome of Put.
type PutResult uint8

const (
	// PutStored means that the given entry is resident.
	PutStored PutResult = iota
	// PutSuperseded means that the resident entry is at least as new, and stays.
	PutSuperseded
	// PutSkipped means that the key is not resident.
	PutSkipped
)

// Put copies entry into the store. A resident entry stays if its version is
// higher, or equal and its kind is not KindInvalidated. Otherwise it is
// replaced, or removed if entry cannot be stored.
//
// To bound its time, Put may skip a value of 64 KiB or more in any mode if the
// store is full of small entries. Repeating it makes progress.
func (s *Store) Put(partition keyspace.Partition, hash keyspace.Hash, entry *keyspace.Entry, mode PutMode) PutResult {
	result, _ := s.Exchange(partition, hash, entry, mode)
	return result
}

// Exchange is Put, and also returns the version that was resident, or 0 if none was.
func (s *Store) Exchange(partition keyspace.Partition, hash keyspace.Hash, entry *keyspace.Entry, mode PutMode) (_ PutResult, previous keyspace.Version) {
	return s.partitions[partition].segment.exchange(partition, hash, entry, mode)
}

func (s *segment) exchange(partition keyspace.Partition, hash keyspace.Hash, entry *keyspace.Entry, mode PutMode) (_ PutResult, previous keyspace.Version) {
	if entry.Kind < keyspace.KindValue || entry.Kind > keyspace.KindInvalidated {
		panic(fmt.Sprintf("store: Put of key %q with invalid kind %d", entry.Key, entry.Kind))
	}
	s.readers.waitForStarvedReads()
	s.ageByReads()
	root := &s.partitions[partition]
	l := s.findLeaf(root, hash)
	if l != nil {
		var resident entryView
		if found := s.findKey(l, hash, entry.Key, &resident); found.bucket != nil {
			isUse := mode == PutDemanded || mode >= PutHot
			if mode == PutDemanded {
				found.recordRead(getDraw(s.readCount.Add(1)))
			} else if isUse && found.getUsage().getFrequency() < mode.getFrequency() {
				found.setUsage(usageRecent | mode.getFrequency())
			}
			previous = resident.version
			if resident.version > entry.Version || resident.version == entry.Version && resident.kind != keyspace.KindInvalidated {
				return PutSuperseded, previous
			}
			isSpeculative := !isUse && found.getUsage().getFrequency() <= frequencyNeverRead
			found.recordReplacement(resident.kind, entry.Kind)
			return s.replaceEntry(root, hash, found, &resident, entry, isSpeculative), previous
		}
	}
	if mode == PutUpdate || !isWithinLimits(entry) || s.readers.isClosed.Load() {
		return PutSkipped, 0
	}
	return s.createEntry(partition, l, hash, entry, mode), 0
}

func isWithinLimits(entry *keyspace.Entry) bool {
	return len(entry.Key) <= keyspace.MaxKeyBytes && len(entry.Value) <= keyspace.MaxValueBytes
}

func (s *segment) replaceEntry(root *partitionRoot, hash keyspace.Hash, found slot, resident *entryView, entry *keyspace.Entry, isSpeculative bool) PutResult {
	if !isWithinLimits(entry) {
		s.removeEntry(s.findLeaf(root, hash), hash, found, resident)
		return PutSkipped
	}
	lock := &s.locks[getTag(hash)]
	plan := s.planEntry(entry)
	addedBytes := int64(len(entry.Key)+len(entry.Value)) - resident.getLiveBytes()
	if cell := found.getCell(); int(s.cellSizes[cell.getPageIndex()]) == s.arena.classes[plan.class].cellBytes && resident.chunkCount == plan.chunkCount {
		lock.beginWrite()
		s.encodeEntry(cell, plan, entry)
		lock.endWrite()
		s.addUsage(root.live, 0, addedBytes)
		return PutStored
	}

	s.recordDemand(int(addedBytes), isSpeculative)
	request := allocation{plan: plan, isSpeculative: isSpeculative}
	s.pinned = found.getCell()
	isReserved := s.reserveMemory(&request)
	s.pinned = noCell
	// Reserving memory may have moved the entry and its leaf.
	l := s.findLeaf(root, hash)
	found = s.findKey(l, hash, entry.Key, resident)
	if !isReserved {
		s.removeEntry(l, hash, found, resident)
		addRelease(&s.evictionCount, 1)
		return PutSkipped
	}
	oldCell, newCell := found.getCell(), s.allocateEntry(plan, getTag(hash))
	s.encodeEntry(newCell, plan, entry)
	lock.beginWrite()
	found.bucket.cells[found.index] = newCell
	lock.endWrite()
	s.freeEntry(oldCell, resident)
	s.addUsage(root.live, 0, addedBytes)
	s.updateResidentBytes()
	return PutStored
}

// createEntry requires the leaf of hash, or nil if the partition has none.
func (s *segment) createEntry(partition keyspace.Partition, l *leaf, hash keyspace.Hash, entry *keyspace.Entry, mode PutMode) PutResult {
	initial, plan := s.getInitialUsage(hash, entry.Kind, mode), s.planEntry(entry)
	s.recordDemand(s.getAllocatedBytes(plan), mode == PutSpeculative)
	if !s.hasRoom(l, plan) {
		defer s.updateResidentBytes()
		l = s.prepareLeaf(partition, hash, &allocation{plan: plan, isSpeculative: mode == PutSpeculative})
		if l == nil {
			addRelease(&s.rejectionCount, 1)
			return PutSkipped
		}
	}
	cell := s.allocateEntry(plan, getTag(hash))
	s.encodeEntry(cell, plan, entry)
	lock := &s.locks[getTag(hash)]
	lock.beginWrite()
	s.insertSlot(l, hash, cell, initial)
	lock.endWrite()
	s.addUsage(s.partitions[partition].live, 1, int64(len(entry.Key)+len(entry.Value)))
	return PutStored
}

// hasRoom reports whether an entry needs no new page, and nothing that prepareLeaf does.
func (s *segment) hasRoom(l *leaf, plan entryPlan) bool {
	return l != nil && int(l.entryCount) < s.maxLeafEntries && plan.chunkCount == 0 && s.arena.classes[plan.class].freeCount > 0 &&
		s.arena.freePageCount >= s.reservePageCount && len(s.dropped) == 0
}

// prepareLeaf reserves memory for request and returns the leaf for hash, with a
// free slot. It returns nil if either is unavailable.
func (s *segment) prepareLeaf(partition keyspace.Partition, hash keyspace.Hash, request *allocation) *leaf {
	root := &s.partitions[partition]
	for s.reserveMemory(request) {
		// Reserving memory may have changed the table, so a leaf is created only
		// in an iteration that has reserved it.
		reservedLeafCount := request.leafCount
		request.leafCount = 0
		switch l := s.findLeaf(root, hash); {
		case l == nil && reservedLeafCount < 1:
			request.leafCount = 1
		case l == nil:
			s.createTable(partition)
			return s.findLeaf(root, hash)
		case int(l.entryCount) < s.maxLeafEntries:
			return l
		case !s.canSplitLeaf(root.live, l):
			if !s.evictFromLeaf(l, request.isSpeculative) {
				return nil
			}
		case reservedLeafCount < 2:
			request.leafCount = 2
		default:
			s.splitLeaf(root.live, l)
		}
	}
	return nil
}

// removeEntry removes the entry in target, which view describes. It invalidates l.
func (s *segment) removeEntry(l *leaf, hash keyspace.Hash, target slot, view *entryView) {
	t, cell := s.partitions[l.partition].live, target.getCell()
	lock := &s.locks[getTag(hash)]
	lock.beginWrite()
	s.removeSlot(l, hash, target)
	lock.endWrite()
	s.freeEntry(cell, view)
	s.addUsage(t, -1, -view.getLiveBytes())
	s.shrinkTable(t, l)
}
