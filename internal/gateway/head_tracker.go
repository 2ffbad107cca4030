package gateway

import (
	"math"
	"sync"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// unknownHeadIndex is the base of a log that a sidecar knows only from acknowledgements. No evidence reaches it.
const unknownHeadIndex keyspace.Index = math.MaxUint64

func hasHead(floor keyspace.Offset) bool { return floor.LogID != 0 && floor.Index != unknownHeadIndex }

// headTracker gives a sidecar's history its heads, although a sidecar cannot reach the log. A strict
// read needs no floor, and the as_of of its answer is at or past a head that followed its start. So a
// shard's reads are strict until one has been answered. It is safe for concurrent use.
type headTracker struct {
	history *history
	// mutex is taken before those of the history.
	mutex sync.Mutex
}

// observeHead takes the result of a strict read or a write of the key id, which only a running
// log can give. priorLogID is that of the key's floor before the request was sent.
func (t *headTracker) observeHead(id keyID, priorLogID keyspace.LogID, head keyspace.Offset) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch floor := t.history.getFloor(id); {
	case head.LogID == 0 || !head.LogID.GetShard().IsValid() || !head.LogID.GetShard().ContainsSlot(id.slot):
	case floor.LogID == head.LogID:
		if !hasHead(floor) && hasHead(head) {
			t.history.adoptHead(head)
		}
	// Log IDs have no order, so only a request that followed an adoption can show a later log.
	case floor.LogID == priorLogID:
		t.history.adoptHead(head)
	}
}

// startHeadRead sends request as a strict read, to whichever log is running.
func (r *reader) startHeadRead(now clock.Instant, id keyID, request *frontend.Request) {
	if now >= r.outcomes.getDeadline(request) {
		r.outcomes.refuse(request, frontend.RefusalTimeout, reasonTimeout)
		return
	}
	strict := *request
	strict.IsStrict = true
	f := r.startFill(id, keyspace.Offset{}, &strict)
	f.isHeadRead, f.priorLogID = true, r.history.getFloor(id).LogID
	f.waiters = append(f.waiters, request)
	r.waiters.add(id.shardIndex, 1)
}
