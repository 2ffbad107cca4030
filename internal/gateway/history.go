package gateway

import (
	"bytes"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// history summarizes the versions that the gateway has returned (I5). Every version
// passes through it before a client gets it. Its methods run in the router's turns.
type history struct {
	shardCount keyspace.ShardCount
	// logIDs has 0 for a shard until a head of its log has been read.
	logIDs [keyspace.MaxShardCount]keyspace.LogID
	floors floorTable
	copies copyTable
}

// adoptLog starts from a head that was read after every earlier answer, those of an earlier process included.
func (h *history) adoptLog(shardIndex int, head keyspace.Offset) {
	h.logIDs[shardIndex], h.floors.bases[shardIndex] = head.LogID, head.Index
	first, last := h.shardCount.GetShard(shardIndex).GetSlotRange()
	clear(h.floors.slots[first : last+1])
}

func (h *history) identifyKey(key []byte) keyID {
	slot := keyspace.GetSlot(key)
	return keyID{keyspace.HashKey(key), slot, uint8(h.shardCount.LocateSlot(slot))}
}

func (h *history) getFloor(id keyID) keyspace.Offset {
	return keyspace.Offset{LogID: h.logIDs[id.shardIndex], Index: h.floors.getFloor(id)}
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
