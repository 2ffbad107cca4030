package cache

import (
	"slices"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// strictRead waits for the reply to a head query that was sent after it arrived.
type strictRead struct {
	fill.Waiter
	firstQueryID  freshness.QueryID
	timeoutReason string
}

func (n *Node) startClientRead(request *frontend.Request) {
	w := fill.Waiter{
		ReceivedAt: request.ReceivedAt, Deadline: n.getDeadline(request), Request: request, ReadCount: 1, Required: request.Floor.Index,
		IsLowPriority: request.IsLowPriority || request.Session.IsLowPriority(), MinValidAt: n.env.GetStepDetector().GetSteppedAt(),
	}
	if !request.IsStrict && n.answerFromMemory(&w, request.Key, request.MinVersion) {
		return
	}
	switch {
	case !request.IsStrict && request.MinVersion == 0:
		n.fills.Join(&w, request.Key)
	case n.strictReads.GetCount()+n.fills.GetWaiterCount() >= n.options.Memory.MaxWaiterCount:
		n.refuseWaiter(&w, n.makeRefusal(fill.ReasonOverloaded, 0), nil)
	default:
		// Every version that a client has seen is sequenced, so a strict read
		// also finds MinVersion or shows that it does not exist.
		n.strictReads.Push(strictRead{Waiter: w, firstQueryID: n.log.RequestStrictHead(), timeoutReason: fill.ReasonNoHead}, w.Deadline)
	}
}

// answerFromMemory answers w from the store or a hot copy, and reports whether it did.
func (n *Node) answerFromMemory(w *fill.Waiter, key []byte, minVersion keyspace.Version) bool {
	p, hash := n.locateKey(key), keyspace.HashKey(key)
	if o, isResident := n.observeLocal(p, hash, key); isResident && w.CanAccept(&o) && o.Version >= minVersion {
		n.answerWaiter(w, &fill.Answer{Observation: o})
		return true
	}
	held := n.hotCopies.Get(hash, key)
	if held == nil {
		return false
	}
	o := fill.Observation{Entry: held.Entry, Hash: hash, WrittenAt: held.WrittenAt, AsOf: held.AsOf, ValidAt: held.ValidAt}
	if !w.CanAccept(&o) || o.Version < minVersion {
		return false
	}
	n.answerWaiter(w, &fill.Answer{Observation: o, IsValueOwned: true})
	if n.env.Now() >= held.RefreshAt && w.Request != nil {
		n.fills.RefreshCopy(held.Key, copyRefreshAge) // Done may have recycled key.
	}
	return true
}

// startStrictReads continues the strict reads that reply covers. Those of a lagging family wait for a later one.
func (n *Node) startStrictReads(reply *wire.HeadReply) {
	n.strictReads.TakeWhile(func(read strictRead) bool { return reply.ID >= read.firstQueryID }, func(read strictRead) {
		if n.hasFloorOfOtherLog(read.Request) {
			n.refuseRequest(read.Request, fill.ReasonLogReplaced)
			return
		}
		if slices.Contains(reply.LaggingFamilies, string(keyspace.GetFamily(read.Request.Key))) {
			n.deferStrictRead(read)
			return
		}
		read.Required = max(read.Required, reply.Head.Index)
		if !n.answerFromMemory(&read.Waiter, read.Request.Key, 0) {
			n.fills.Join(&read.Waiter, read.Request.Key)
		}
	})
}

// deferStrictRead makes read wait for the next head, unless plain reads of its family are already refused.
func (n *Node) deferStrictRead(read strictRead) {
	if key := read.Request.Key; n.locateKey(key).IsFamilyLagging(key, n.env.Now()) {
		n.refuseWaiter(&read.Waiter, n.makeRefusal(fill.ReasonFamilyLagging, 0), nil)
		return
	}
	read.timeoutReason = fill.ReasonFamilyLagging
	n.strictReads.Push(read, read.Deadline)
}

func (n *Node) tickStrictReads() {
	n.strictReads.TakeExpired(n.env.Now(), func(read strictRead) {
		n.refuseWaiter(&read.Waiter, n.makeRefusal(read.timeoutReason, 0), nil)
	})
}
