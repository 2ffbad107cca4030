package sim

import (
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/history"
)

const (
	// holdDuration is how long a plain invalidation may wait for its key's fill. If that fill has had
	// a second one, and is fetching at the end of holdDuration, it may wait until extendedHoldDuration.
	holdDuration         = 250 * time.Millisecond
	extendedHoldDuration = 1300 * time.Millisecond
	// holdMargin is two of the node's ticks.
	holdMargin = 20 * time.Millisecond
)

// observedFill is an uninterrupted period in which a node has an unanswered request or fetch of one key.
type observedFill struct{ referenceCount, invalidationCount int }

type observedFills map[history.Key]*observedFill

func (f observedFills) addReference(key history.Key) {
	if f[key] == nil {
		f[key] = new(observedFill)
	}
	f[key].referenceCount++
}

func (f observedFills) removeReference(key history.Key) {
	if f[key].referenceCount--; f[key].referenceCount == 0 {
		delete(f, key)
	}
}

// observedNode counts the unanswered requests of every protocol.
type observedNode struct {
	frontend.Node
	fills observedFills
}

func (n observedNode) Submit(requests ...*frontend.Request) {
	for _, request := range requests {
		done, key := request.Done, parseKey(request.Key)
		n.fills.addReference(key)
		request.Done = func(result frontend.Result) {
			n.fills.removeReference(key)
			request.Done = done // Its server may reuse the request.
			done(result)
		}
	}
	n.Node.Submit(requests...)
}

// forwardID identifies a fetch that a node has forwarded to its key's owner.
type forwardID struct {
	sender, owner *process
	id            uint64
}

// observeForward counts a forwarded fetch as a request of its receiver, until its reply or its timeout.
func (s *simulation) observeForward(from, to rpc.Address, message wire.Message) {
	endForward := func(id forwardID) {
		if key, exists := s.forwardedKeys[id]; exists {
			delete(s.forwardedKeys, id)
			id.owner.node.fills.removeReference(key)
		}
	}
	sender, receiver := s.fleet.machinesByAddress[from.HostPort].process, s.fleet.machinesByAddress[to.HostPort].process
	switch message := message.(type) {
	case *wire.Fetch:
		if message.Mode == wire.FetchForward && receiver.node != nil {
			id, key := forwardID{sender: sender, owner: receiver, id: message.ID}, parseKey(message.Key)
			receiver.node.fills.addReference(key)
			endForward(id) // An earlier process of the sender may have used the ID.
			s.forwardedKeys[id] = key
			s.world.Schedule(message.Timeout, func() { endForward(id) })
		}
	case *wire.FetchReply:
		endForward(forwardID{sender: receiver, owner: sender, id: message.ID})
	}
}

// applyAfterHold marks record as applied once its hold must have ended. A pause of the node restarts the hold.
func (n *cacheNode) applyAfterHold(key history.Key, record appliedRecord, fill *observedFill) {
	const maxHoldDuration = extendedHoldDuration + holdMargin
	faultCount := n.process.faultCount
	var checkHold func(elapsed time.Duration)
	checkHold = func(elapsed time.Duration) {
		endCount, interval := n.fetchEndCounts[key], min(2*holdMargin, maxHoldDuration-elapsed)
		n.process.After(interval, func() {
			hasFetched := n.fetchEndCounts[key] != endCount || n.isFetching(key)
			switch elapsed += interval; {
			case n.process.faultCount != faultCount:
				n.applyAfterHold(key, record, fill)
			case fill.invalidationCount > 1 && hasFetched && elapsed < maxHoldDuration:
				n.count("record: its hold may be extended")
				checkHold(elapsed)
			default:
				n.markApplied(key, record)
			}
		})
	}
	n.process.After(holdDuration-holdMargin, func() { checkHold(holdDuration - holdMargin) })
}
