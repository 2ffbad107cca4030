package gateway

import (
	"sync"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
)

// history summarizes the versions that the gateway has returned (I5). Every version
// passes through it before a client gets it. It is safe for concurrent use: the mutex of a key's slot
// makes the changes of its copy and its floor one step, for all but the hit path, which needs no floor.
type history struct {
	shardCount keyspace.ShardCount
	floors     floorTable
	copies     *nearcache.Cache
}

func (h *history) identifyKey(key []byte) keyID {
	slot := keyspace.GetSlot(key)
	return keyID{keyspace.HashKey(key), slot, uint8(h.shardCount.LocateSlot(slot))}
}

// adoptHead starts from a head that was read after every answer of an earlier process or another log. Its calls do not overlap.
func (h *history) adoptHead(head keyspace.Offset) {
	first, last := head.LogID.GetShard().GetSlotRange()
	slots := h.floors.slots[first : last+1]
	for index := range slots {
		slots[index].mutex.Lock()
	}
	isNewLog := h.floors.bases[keyspace.GetBlock(first)].LogID != head.LogID
	for block := keyspace.GetBlock(first); block <= keyspace.GetBlock(last); block++ {
		h.floors.bases[block] = head
	}
	for index := range slots {
		if isNewLog {
			slots[index].slotIndexes = slotIndexes{}
		}
		slots[index].mutex.Unlock()
	}
}

func (h *history) lockSlot(id keyID) *sync.Mutex {
	mutex := &h.floors.slots[id.slot].mutex
	mutex.Lock()
	return mutex
}

// getFloor returns a floor that covers every version that has been returned, from a copy too. Its LogID is 0 before the first head.
func (h *history) getFloor(id keyID) keyspace.Offset {
	defer h.lockSlot(id).Unlock()
	return keyspace.Offset{LogID: h.floors.getBase(id).LogID, Index: h.floors.getFloor(id)}
}

// recordRead reports whether result may be returned, which needs it to be of the current log. Its arguments are those of updateCopy.
func (h *history) recordRead(now, validAt clock.Instant, id keyID, key []byte, result *frontend.Result, shouldKeep bool) bool {
	defer h.lockSlot(id).Unlock()
	if result.Evidence.LogID != h.floors.getBase(id).LogID {
		return false
	}
	h.updateCopy(now, validAt, id, key, result, shouldKeep)
	h.floors.recordRead(id, result.Evidence.WrittenAt)
	return true
}

// recordWrite is recordRead for the state that a write has left.
func (h *history) recordWrite(now, validAt clock.Instant, id keyID, key []byte, state *frontend.Result, shouldKeep bool) bool {
	defer h.lockSlot(id).Unlock()
	if state.Evidence.LogID != h.floors.getBase(id).LogID {
		return false
	}
	h.updateCopy(now, validAt, id, key, state, shouldKeep)
	h.floors.recordWrite(id, state.Evidence.WrittenAt)
	return true
}

// updateCopy ensures that no copy of key is below result's version. It precedes the raising of
// the floor. If shouldKeep is true, it retains or copies result.Value, which was current at validAt.
func (h *history) updateCopy(now, validAt clock.Instant, id keyID, key []byte, result *frontend.Result, shouldKeep bool) {
	if !shouldKeep {
		h.copies.Invalidate(now, id.hash, key, result.Version)
		return
	}
	held := h.copies.Get(id.hash, key)
	// An unchanged key then raises no floor of a sidecar, which the copies of other gateways would have to meet.
	if held != nil && held.Version == result.Version && held.Evidence.LogID == result.Evidence.LogID {
		result.Evidence.WrittenAt = min(result.Evidence.WrittenAt, held.Evidence.WrittenAt)
	}
	if held != nil && result.Version >= held.Version || held == nil && result.Evidence.AsOf >= h.floors.getFloor(id) {
		candidate := nearcache.MakeCopy(key, result, validAt)
		h.copies.PutValue(now, id.hash, &candidate, result.IsValueLent)
	}
}
