package gateway

import (
	"bytes"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
)

// writer sends writes straight to one shard's origin, so that no cache node's failure can lose one. They
// share a connection, so they apply in order, and none is resent (I1). Its methods run in turns of env.
type writer struct {
	env      rpc.Env
	options  *Options
	origin   *rpc.Link
	outcomes *outcomes
	relay    *relay

	// pending[i] has the ID firstID+i. A completed write has a nil request.
	pending []pendingWrite
	firstID uint64
	// lastIDs indexes pending. It is nil until a write is to be relayed, and again after each send.
	lastIDs map[relayKey]uint64
	// latestDeadline is the greatest deadline of any write that was sent.
	latestDeadline clock.Instant
	// acknowledged holds this turn's acknowledgements, which share one turn of the router.
	acknowledged    []acknowledgement
	isOriginClosing bool
}

type pendingWrite struct {
	request *frontend.Request
	sentAt  clock.Instant
}

// acknowledgement is a sequenced write. hasValue is true if the request's value is the key's state.
type acknowledgement struct {
	pendingWrite
	result   frontend.Result
	hasValue bool
}

// acknowledgeWrite returns a write's version, once later reads cannot go below it (I5).
// The value answers reads until its record has reached the owner.
func acknowledgeWrite(now clock.Instant, h *history, o *outcomes, a *acknowledgement) {
	id, state := h.identifyKey(a.request.Key), a.result
	if a.result.Evidence.LogID != h.logIDs[id.shardIndex] {
		o.complete(a.request, &frontend.Result{Status: frontend.StatusUnknown, Reason: reasonLogReplaced})
		return
	}
	state.Exists = a.request.Operation == frontend.OperationSet
	if a.hasValue && state.Exists {
		state.Value = bytes.Clone(a.request.Value)
	}
	h.updateCopy(now, a.sentAt, id, a.request.Key, &state, a.hasValue)
	h.floors.recordWrite(id, a.result.Evidence.WrittenAt)
	o.complete(a.request, &a.result)
}

// canReachOrigin is false if a write would probably end as unknown.
func (w *writer) canReachOrigin() bool {
	state := w.origin.GetState()
	return state == rpc.LinkUp || state == rpc.LinkStalled && w.origin.GetSilence() < w.origin.GetRoundTrip()+flow.LatencyTarget
}

func (w *writer) startWrite(request *frontend.Request) {
	memory, shardCount, canReachOrigin := &w.options.Memory, len(w.options.Shards), w.canReachOrigin()
	switch {
	case w.env.Now() >= w.outcomes.getDeadline(request) || len(w.pending) >= memory.MaxPendingCount/shardCount || w.origin.GetBufferedBytes() > memory.WriteBytes/shardCount:
		w.outcomes.refuse(request, frontend.RefusalOverloaded, reasonOverloaded)
	case w.isOriginClosing:
		w.outcomes.refuse(request, frontend.RefusalNoOrigin, reasonOriginClosing)
	case !canReachOrigin && w.hasPredecessor(request):
		w.outcomes.refuse(request, frontend.RefusalNoOrigin, reasonPredecessor)
	case !w.relayWrite(request, canReachOrigin):
		w.origin.Send(&wire.Write{
			ID: w.firstID + uint64(len(w.pending)), Key: request.Key, Value: request.Value, IsDelete: request.Operation == frontend.OperationDelete,
		})
		w.watchEarlyDeadline(w.outcomes.getDeadline(request))
		w.pending = append(w.pending, pendingWrite{request, w.env.Now()})
		w.lastIDs = nil
	}
}

// hasPredecessor reports whether request, if it were relayed, could overtake a pending write of its connection and key.
func (w *writer) hasPredecessor(request *frontend.Request) bool {
	if w.lastIDs == nil {
		w.lastIDs = map[relayKey]uint64{}
		for index, write := range w.pending {
			if write.request != nil {
				w.lastIDs[makeRelayKey(write.request)] = w.firstID + uint64(index)
			}
		}
	}
	id, wasSent := w.lastIDs[makeRelayKey(request)]
	return wasSent && id >= w.firstID
}

// relayWrite reports whether it has passed request to the relay, because the origin is
// unreachable or because an earlier write that it must follow is there.
func (w *writer) relayWrite(request *frontend.Request, canReachOrigin bool) bool {
	if canReachOrigin && w.relay.pendingCount.Load() == 0 {
		return false
	}
	isRelayed := false
	w.options.RunRouterTurn(func(now clock.Instant) {
		isRelayed = !canReachOrigin || w.relay.hasPredecessor(request)
		if isRelayed {
			w.relay.startWrite(now, request)
		}
	})
	return isRelayed
}

func (w *writer) handleMessage(message wire.Message) {
	reply, isWriteReply := message.(*wire.WriteReply)
	if !isWriteReply || reply.ID-w.firstID >= uint64(len(w.pending)) {
		return
	}
	write := w.pending[reply.ID-w.firstID]
	w.pending[reply.ID-w.firstID].request = nil
	switch {
	case write.request == nil:
	case reply.Status == wire.WriteSequenced:
		w.queueAcknowledgement(write, reply)
	case reply.Status == wire.WriteRefused:
		w.isOriginClosing = reply.IsClosing
		w.outcomes.complete(write.request, &frontend.Result{Status: frontend.StatusRefused, RetryAfter: reply.RetryAfter, Reason: reply.Reason})
	case reply.Status == wire.WriteInvalid:
		w.outcomes.complete(write.request, &frontend.Result{Status: frontend.StatusInvalid, Reason: reply.Reason})
	default:
		w.outcomes.complete(write.request, &frontend.Result{Status: frontend.StatusUnknown, Reason: reply.Reason})
	}
}

func (w *writer) queueAcknowledgement(write pendingWrite, reply *wire.WriteReply) {
	if len(w.acknowledged) == 0 {
		w.env.Defer(func() { w.options.RunRouterTurn(w.completeAcknowledged) })
	}
	evidence := frontend.Evidence{LogID: reply.WrittenAt.LogID, WrittenAt: reply.WrittenAt.Index, AsOf: reply.WrittenAt.Index}
	result := frontend.Result{Status: frontend.StatusOK, Version: reply.Version, Exists: reply.Existed, Evidence: evidence}
	w.acknowledged = append(w.acknowledged, acknowledgement{write, result, !reply.IsRewritten && !reply.IsInvalidation})
}

func (w *writer) completeAcknowledged(now clock.Instant) {
	for index := range w.acknowledged {
		acknowledgeWrite(now, w.relay.history, w.outcomes, &w.acknowledged[index])
	}
	clear(w.acknowledged)
	w.acknowledged = w.acknowledged[:0]
}

func (w *writer) handleDisconnect() {
	w.isOriginClosing = false
	w.endWrites(reasonWriteDisconnected, w.env.Now().Add(w.options.RequestTimeout))
}

func (w *writer) handleTick() {
	// An idle link is probed too, so that a rare write is not sent into a partition.
	w.origin.Probe()
	w.endWrites(reasonWriteTimeout, w.env.Now().Add(tickInterval))
}

// endWrites ends the oldest writes as unknown, up to the first whose deadline is past latest.
func (w *writer) endWrites(reason string, latest clock.Instant) {
	for len(w.pending) > 0 {
		request := w.pending[0].request
		if request != nil && w.outcomes.getDeadline(request) > latest {
			return
		}
		w.pending[0].request = nil
		w.pending = w.pending[1:]
		w.firstID++
		if request != nil {
			w.outcomes.complete(request, &frontend.Result{Status: frontend.StatusUnknown, Reason: reason})
		}
	}
}

// watchEarlyDeadline gives the next write a timer of its own if it expires well before an
// earlier one, at which endWrites would stop.
func (w *writer) watchEarlyDeadline(deadline clock.Instant) {
	w.latestDeadline = max(w.latestDeadline, deadline)
	remaining := deadline.Sub(w.env.Now())
	if w.latestDeadline.Sub(deadline) < deadlineSlack {
		return
	}
	id := w.firstID + uint64(len(w.pending))
	w.env.After(remaining, func() {
		if index := id - w.firstID; index < uint64(len(w.pending)) && w.pending[index].request != nil {
			request := w.pending[index].request
			w.pending[index].request = nil
			w.outcomes.complete(request, &frontend.Result{Status: frontend.StatusUnknown, Reason: reasonWriteTimeout})
		}
	})
}
