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
	// logID is 0 until a head has been read.
	logID  keyspace.LogID
	floors floorTable
	copies copyTable
}

// adoptLog starts from a head that was read after every earlier answer, those of an earlier process included.
func (h *history) adoptLog(head keyspace.Offset) {
	h.logID, h.floors.base = head.LogID, head.Index
	clear(h.floors.slots[:])
}

func (h *history) getFloor(id keyID) keyspace.Offset {
	return keyspace.Offset{LogID: h.logID, Index: h.floors.getFloor(id)}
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
