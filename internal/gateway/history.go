package gateway

import (
	"bytes"
	"sync"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// history summarizes the versions that the gateway has returned (I5). Every version
// passes through it before a client gets it. It is safe for concurrent use: the mutex of a key's slot
// makes the changes of its copy and its floor one step, for all but the hit path, which needs no floor.
type history struct {
	shardCount keyspace.ShardCount
	// logIDs has 0 for a shard until a head of its log has been read. The mutex of any of the shard's slots guards it.
	logIDs [keyspace.MaxShardCount]keyspace.LogID
	floors floorTable
	copies copyTable
}

func (h *history) identifyKey(key []byte) keyID {
	slot := keyspace.GetSlot(key)
	return keyID{keyspace.HashKey(key), slot, uint8(h.shardCount.LocateSlot(slot))}
}

// adoptLog starts from a head that was read after every earlier answer, those of an earlier process included. Its calls do not overlap.
func (h *history) adoptLog(shardIndex int, head keyspace.Offset) {
	first, last := h.shardCount.GetShard(shardIndex).GetSlotRange()
	slots := h.floors.slots[first : last+1]
	for index := range slots {
		slots[index].mutex.Lock()
	}
	h.logIDs[shardIndex], h.floors.bases[shardIndex] = head.LogID, head.Index
	for index := range slots {
		slots[index].slotIndexes = slotIndexes{}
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
	return keyspace.Offset{LogID: h.logIDs[id.shardIndex], Index: h.floors.getFloor(id)}
}

// recordRead reports whether result may be returned, which needs it to be of the current log. Its arguments are those of updateCopy.
func (h *history) recordRead(now, validAt clock.Instant, id keyID, key []byte, result *frontend.Result, shouldKeep bool) bool {
	defer h.lockSlot(id).Unlock()
	if result.Evidence.LogID != h.logIDs[id.shardIndex] {
		return false
	}
	h.updateCopy(now, validAt, id, key, result, shouldKeep)
	h.floors.recordRead(id, result.Evidence.WrittenAt)
	return true
}

// recordWrite is recordRead for the state that a write has left.
func (h *history) recordWrite(now, validAt clock.Instant, id keyID, key []byte, state *frontend.Result, shouldKeep bool) bool {
	defer h.lockSlot(id).Unlock()
	if state.Evidence.LogID != h.logIDs[id.shardIndex] {
		return false
	}
	h.updateCopy(now, validAt, id, key, state, shouldKeep)
	h.floors.recordWrite(id, state.Evidence.WrittenAt)
	return true
}

// updateCopy ensures that no copy of key is below result's version. It precedes the raising of
// the floor. If shouldKeep is true, it retains result.Value, which was current at validAt.
func (h *history) updateCopy(now, validAt clock.Instant, id keyID, key []byte, result *frontend.Result, shouldKeep bool) {
	held := h.copies.findCopy(id.hash, key)
	isLatest := held != nil && result.Version >= held.version || held == nil && shouldKeep && result.Evidence.AsOf >= h.floors.getFloor(id)
	switch {
	case shouldKeep && isLatest:
		h.copies.putCopy(now, validAt, &hotCopy{hash: id.hash, key: bytes.Clone(key), value: result.Value, version: result.Version, exists: result.Exists})
	case held != nil && held.version < result.Version:
		h.copies.removeCopy(id.hash)
	}
}
