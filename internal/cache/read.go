package cache

import (
	"slices"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/nearcache"
)

// readHandler answers the reads that the hit path has not, from memory or by a fill.
type readHandler struct {
	*services
	partitions  *partitionSet
	fills       *fill.Manager
	responder   *responder
	strictReads flow.DeadlineQueue[strictRead]
}

// strictRead waits for the reply to a head query that was sent after it arrived.
type strictRead struct {
	fill.Waiter
	firstQueryID  freshness.QueryID
	timeoutReason string
}

func (h *readHandler) startClientRead(request *frontend.Request) {
	w := fill.Waiter{
		ReceivedAt: request.ReceivedAt, Deadline: h.getDeadline(request), Request: request, ReadCount: 1, Required: request.Floor.Index,
		IsLowPriority: request.IsLowPriority || request.Session.IsLowPriority(), MinValidAt: h.env.GetStepDetector().GetSteppedAt(),
	}
	if !request.IsStrict && h.answerFromMemory(&w, request.Key, request.MinVersion) {
		return
	}
	switch {
	case !request.IsStrict && request.MinVersion == 0:
		h.fills.Join(&w, request.Key)
	case h.strictReads.GetCount()+h.fills.GetWaiterCount() >= h.options.Memory.MaxWaiterCount:
		h.responder.RefuseWaiter(&w, h.responder.MakeRefusal(fill.ReasonOverloaded, 0), nil)
	default:
		// Every version that a client has seen is sequenced, so a strict read
		// also finds MinVersion or shows that it does not exist.
		h.strictReads.Push(strictRead{Waiter: w, firstQueryID: h.log.RequestStrictHead(), timeoutReason: fill.ReasonNoHead}, w.Deadline)
	}
}

// answerFromMemory answers w from the store or a hot copy, and reports whether it did.
func (h *readHandler) answerFromMemory(w *fill.Waiter, key []byte, minVersion keyspace.Version) bool {
	p, hash := h.partitions.locateKey(key), keyspace.HashKey(key)
	if o, isResident := h.partitions.ObserveLocal(p, hash, key); isResident && w.CanAccept(&o) && o.Version >= minVersion {
		h.responder.AnswerWaiter(w, &fill.Answer{Observation: o})
		return true
	}
	held := h.partitions.hotCopies.Get(hash, key)
	if held == nil || !held.CanAnswer(w.ReceivedAt, w.MinValidAt) {
		return false
	}
	o := fill.Observation{Entry: held.Entry, Hash: hash, WrittenAt: held.Evidence.WrittenAt, AsOf: held.Evidence.AsOf, ValidAt: held.ValidAt, MinAge: held.Evidence.Age}
	if !w.CanAccept(&o) || o.Version < minVersion {
		return false
	}
	h.responder.AnswerWaiter(w, &fill.Answer{Observation: o, IsValueOwned: true})
	if w.Request != nil && held.ClaimRefresh(h.env.Now()) {
		h.fills.RefreshCopy(held.Key, nearcache.RefreshAge) // Done may have recycled key.
	}
	return true
}

// startStrictReads continues the strict reads that reply covers. Those of a lagging family wait for a later one.
func (h *readHandler) startStrictReads(reply *wire.HeadReply) {
	h.strictReads.TakeWhile(func(read strictRead) bool { return reply.ID >= read.firstQueryID }, func(read strictRead) {
		if h.hasFloorOfOtherLog(read.Request) {
			h.responder.refuseRequest(read.Request, fill.ReasonLogReplaced)
			return
		}
		if slices.Contains(reply.LaggingFamilies, string(keyspace.GetFamily(read.Request.Key))) {
			h.deferStrictRead(read)
			return
		}
		read.Required = max(read.Required, reply.Head.Index)
		if !h.answerFromMemory(&read.Waiter, read.Request.Key, 0) {
			h.fills.Join(&read.Waiter, read.Request.Key)
		}
	})
}

// deferStrictRead makes read wait for the next head, unless plain reads of its family are already refused.
func (h *readHandler) deferStrictRead(read strictRead) {
	if key := read.Request.Key; h.partitions.locateKey(key).IsFamilyLagging(key, h.env.Now()) {
		h.responder.RefuseWaiter(&read.Waiter, h.responder.MakeRefusal(fill.ReasonFamilyLagging, 0), nil)
		return
	}
	read.timeoutReason = fill.ReasonFamilyLagging
	h.strictReads.Push(read, read.Deadline)
}

func (h *readHandler) tickStrictReads() {
	h.strictReads.TakeExpired(h.env.Now(), func(read strictRead) {
		h.responder.RefuseWaiter(&read.Waiter, h.responder.MakeRefusal(read.timeoutReason, 0), nil)
	})
}
