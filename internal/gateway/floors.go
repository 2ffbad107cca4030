package gateway

import (
	"sync"

	"example.com/lodestar/internal/keyspace"
)

// writesPerSlot makes a slotFloor fill one cache line.
const writesPerSlot = 4

// floorTable holds, for every key, an index at or past the record of each version that
// the gateway has returned (I5). The zero value is ready. Its methods require the mutex of the key's slot.
//
// An acknowledgement arrives before its record reaches the key's owner. It therefore
// raises only its own key's floor, until later writes of the slot displace it.
type floorTable struct {
	// bases apply to every key of a block. A LogID is 0 until a log has been adopted.
	bases [keyspace.BlockCount]keyspace.Offset
	slots [keyspace.SlotCount]slotFloor
}

type slotFloor struct {
	mutex sync.Mutex
	slotIndexes
}

type slotIndexes struct {
	shared       keyspace.Index
	writeIndexes [writesPerSlot]keyspace.Index
	writeHashes  [writesPerSlot]uint32
}

// keyID is what the tables need to know of a key. Distinct keys can have equal IDs.
type keyID struct {
	hash       keyspace.Hash
	slot       keyspace.Slot
	shardIndex uint8
}

func (t *floorTable) getBase(id keyID) keyspace.Offset { return t.bases[keyspace.GetBlock(id.slot)] }

func (t *floorTable) getFloor(id keyID) keyspace.Index {
	slot := &t.slots[id.slot]
	floor := max(t.getBase(id).Index, slot.shared)
	for index, hash := range slot.writeHashes {
		if hash == uint32(id.hash) {
			floor = max(floor, slot.writeIndexes[index])
		}
	}
	return floor
}

func (t *floorTable) recordRead(id keyID, writtenAt keyspace.Index) {
	if writtenAt > t.getFloor(id) {
		t.slots[id.slot].shared = writtenAt
	}
}

func (t *floorTable) recordWrite(id keyID, writtenAt keyspace.Index) {
	slot, oldest := &t.slots[id.slot], 0
	for index, hash := range slot.writeHashes {
		if hash == uint32(id.hash) {
			slot.writeIndexes[index] = max(slot.writeIndexes[index], writtenAt)
			return
		}
		if slot.writeIndexes[index] < slot.writeIndexes[oldest] {
			oldest = index
		}
	}
	slot.shared = max(slot.shared, slot.writeIndexes[oldest])
	slot.writeHashes[oldest], slot.writeIndexes[oldest] = uint32(id.hash), writtenAt
}
