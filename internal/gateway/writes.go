package gateway

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// From minBatchedWriteCount pending writes, a near origin gets one message per writeBatchInterval.
	// A single caller's writes therefore never wait.
	minBatchedWriteCount = 8
	writeBatchInterval   = 5 * time.Millisecond
)

// writer sends writes straight to one shard's origin, so that no cache node's
// failure can lose one. Its methods run in turns of env.
type writer struct {
	env      rpc.Env
	options  *Options
	origin   *writelink.Link
	outcomes *outcomes
	relay    *relay
	expiry   rpc.Pacer

	// lastIDs indexes the pending writes. It is nil until a write is to be relayed, and again after each send.
	lastIDs map[*frontend.Session]uint64
	// acknowledged holds this turn's acknowledgements, which share one turn of the first dispatcher.
	acknowledged []acknowledgement
}

func newWriter(env rpc.Env, options *Options, h *history, o *outcomes, origins []rpc.Address) *writer {
	w := &writer{env: env, options: options, outcomes: o}
	w.origin = writelink.New(env, origins, options.RequestTimeout, writelink.Callbacks{
		OnSequenced: w.queueAcknowledgement, OnFailure: w.failWrite,
	})
	w.origin.SetMinBatchInterval(writeBatchInterval)
	w.relay, w.expiry = newRelay(&options.ProxyOptions, h, o, w.origin.Guard), rpc.NewPacer(env, flow.WheelResolution, w.expireWrites)
	return w
}

// acknowledgement is a sequenced write. hasValue is true if the request's value is the key's state.
type acknowledgement struct {
	writelink.Write
	result   frontend.Result
	hasValue bool
}

// acknowledgeWrite returns a write's version, once later reads cannot go below it (I5).
// The value answers reads until its record has reached the owner.
func acknowledgeWrite(now clock.Instant, h *history, o *outcomes, a *acknowledgement) {
	state := a.result
	state.Exists = a.Request.Operation == frontend.OperationSet
	if a.hasValue && state.Exists {
		state.Value = bytes.Clone(a.Request.Value)
	}
	if !h.recordWrite(now, a.SentAt, h.identifyKey(a.Request.Key), a.Request.Key, &state, a.hasValue) {
		o.complete(a.Request, &frontend.Result{Status: frontend.StatusUnknown, Reason: reasonLogReplaced})
		return
	}
	o.writeDuration.Observe(now.Sub(a.Request.ReceivedAt).Seconds())
	o.complete(a.Request, &a.result)
}

// canReachOrigin is false if a write would probably end as unknown.
func (w *writer) canReachOrigin() bool {
	state := w.origin.GetState()
	return w.origin.IsHolding() || state == rpc.LinkUp || state == rpc.LinkStalled && w.origin.GetSilence() < w.origin.GetRoundTrip()+flow.LatencyTarget
}

// isFull reports whether the shard has used its part of the gateway's limits.
func (w *writer) isFull() bool {
	memory, shardCount := &w.options.Memory, len(w.options.Shards)
	hasQueue := shardCount > 1 && int64(w.origin.GetPendingBytes()) > memory.getQueueBytes()/int64(2*shardCount)
	return hasQueue || w.origin.GetPendingCount() >= memory.MaxPendingCount/shardCount || w.origin.GetUnsentBytes() > memory.WriteBytes/shardCount
}

func (w *writer) startWrite(request *frontend.Request) {
	switch deadline, canReachOrigin := w.outcomes.getDeadline(request), w.canReachOrigin(); {
	case w.env.Now() >= deadline || w.isFull() || canReachOrigin && w.origin.IsCongested(request):
		w.outcomes.refuse(request, frontend.RefusalOverloaded, reasonOverloaded)
	case !canReachOrigin && w.hasDirectWrite(request.Session), canReachOrigin && w.relay.hasPendingWrite(request.Session):
		// The two routes have no common order, so a connection uses one at a time.
		w.outcomes.refuse(request, frontend.RefusalNoOrigin, reasonPredecessor)
	case canReachOrigin:
		w.sendWrite(request, deadline)
	default:
		w.options.runFirstTurn(func(now clock.Instant) { w.relay.startWrite(now, request) })
	}
}

func (w *writer) sendWrite(request *frontend.Request, deadline clock.Instant) {
	w.lastIDs = nil
	w.origin.StartWrite(request, deadline)
	w.expiry.Request()
	if w.origin.GetPendingCount() < minBatchedWriteCount {
		w.origin.SendBatch()
	}
}

func (w *writer) failWrite(request *frontend.Request, result frontend.Result) {
	if result.Status == frontend.StatusRefused && result.RetryAfter == 0 {
		result = makeRefusal(result.Code, result.Reason, request.ReceivedAt)
	}
	w.outcomes.complete(request, &result)
}

// hasDirectWrite reports whether session has a pending write on the connection to the origin.
func (w *writer) hasDirectWrite(session *frontend.Session) bool {
	if w.lastIDs == nil {
		w.lastIDs = map[*frontend.Session]uint64{}
		for id, write := range w.origin.ListPending() {
			w.lastIDs[write.Request.Session] = id
		}
	}
	id, wasSent := w.lastIDs[session]
	for oldestID := range w.origin.ListPending() {
		return wasSent && id >= oldestID
	}
	return false
}

func (w *writer) queueAcknowledgement(write writelink.Write, reply *wire.WriteReply) {
	if len(w.acknowledged) == 0 {
		w.env.Defer(func() { w.options.runFirstTurn(w.completeAcknowledged) })
	}
	evidence := frontend.Evidence{LogID: reply.WrittenAt.LogID, WrittenAt: reply.WrittenAt.Index, AsOf: reply.WrittenAt.Index}
	result := frontend.Result{Status: frontend.StatusOK, Version: reply.Version, Exists: reply.Existed, Evidence: evidence, IsUnmet: reply.Status == wire.WriteUnmet}
	result.WrittenKind, result.Value = write.GetWrittenState(reply)
	w.acknowledged = append(w.acknowledged, acknowledgement{write, result, !result.IsUnmet && !reply.IsRewritten && !reply.IsInvalidation})
}

func (w *writer) completeAcknowledged(now clock.Instant) {
	for index := range w.acknowledged {
		acknowledgeWrite(now, w.relay.history, w.outcomes, &w.acknowledged[index])
	}
	clear(w.acknowledged)
	w.acknowledged = w.acknowledged[:0]
}

func (w *writer) handleTick() {
	// An idle link is probed too, so that a rare write is not sent into a partition.
	w.origin.Probe()
}

func (w *writer) expireWrites() {
	w.origin.HandleTick(w.env.Now())
	if w.origin.GetPendingCount() > 0 {
		w.expiry.Request()
	}
}
