package cache

import (
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/keyspace"
)

// writeHandler sends the clients' writes to the origin in order, and installs what it acknowledges.
type writeHandler struct {
	*services
	partitions *partitionSet
	responder  *responder
	origin     *writelink.Link
}

func (h *writeHandler) startWrite(request *frontend.Request) {
	deadline, memory := h.getDeadline(request), &h.options.Memory
	switch {
	case h.env.Now() >= deadline || h.origin.GetPendingCount() >= memory.MaxWaiterCount || h.origin.GetUnsentBytes() > memory.PeerBytes || h.origin.IsCongested(request):
		h.responder.completeWrite(request, h.responder.MakeRefusal(fill.ReasonOverloaded, 0))
	case !h.lease.CanAnswerKey(request.Key):
		h.responder.completeWrite(request, h.responder.MakeRefusal(fill.ReasonNameExpired, 0))
	default:
		h.origin.StartWrite(request, deadline)
	}
}

func (h *writeHandler) failWrite(request *frontend.Request, result frontend.Result) {
	if result.Status == frontend.StatusRefused {
		result = h.responder.MakeRefusal(result.Reason, result.RetryAfter)
	}
	h.responder.completeWrite(request, result)
}

func (h *writeHandler) acknowledgeWrite(write writelink.Write, reply *wire.WriteReply) {
	request := write.Request
	if reply.WrittenAt.LogID != h.log.GetID() {
		// The node cannot raise its floor to another log's offset, so it must not
		// return the version (I5).
		h.responder.completeWrite(request, frontend.Result{Status: frontend.StatusUnknown, Reason: fill.ReasonLogReplaced})
		return
	}
	o := fill.Observation{
		Entry: keyspace.Entry{Key: request.Key, Value: request.Value, Version: reply.Version, Kind: keyspace.KindValue},
		Hash:  keyspace.HashKey(request.Key), WrittenAt: reply.WrittenAt.Index, AsOf: reply.WrittenAt.Index,
		ValidAt: write.SentAt, Source: frontend.SourcePeer,
	}
	if request.Operation == frontend.OperationDelete {
		o.Kind, o.Value = keyspace.KindAbsent, nil
	}
	p := h.partitions.locateKey(request.Key)
	isUnmet := reply.Status == wire.WriteUnmet
	if isUnmet || reply.IsRewritten || reply.IsInvalidation && h.partitions.fills.Find(p.ID, request.Key) == nil {
		o.Kind, o.Value = keyspace.KindInvalidated, nil
	}
	h.partitions.Install(p, &o, p.RegisterFence(), store.PutSpeculative)
	writtenKind, value := write.GetWrittenState(reply)
	h.responder.completeWrite(request, frontend.Result{
		Status: frontend.StatusOK, Version: reply.Version, Exists: reply.Existed, WrittenKind: writtenKind, Value: value, IsUnmet: isUnmet,
		Evidence: frontend.Evidence{LogID: h.log.GetID(), WrittenAt: o.WrittenAt, AsOf: o.AsOf, Age: o.GetAge(request.ReceivedAt)},
	})
}
