package cache

import (
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/writelink"
	"example.com/lodestar/internal/keyspace"
)

func (n *Node) startWrite(request *frontend.Request) {
	deadline, memory := n.getDeadline(request), &n.options.Memory
	switch {
	case n.env.Now() >= deadline || n.origin.GetPendingCount() >= memory.MaxWaiterCount || n.origin.GetUnsentBytes() > memory.PeerBytes:
		n.completeWrite(request, n.makeRefusal(fill.ReasonOverloaded, 0))
	case !n.lease.CanAnswerKey(request.Key):
		n.completeWrite(request, n.makeRefusal(fill.ReasonNameExpired, 0))
	default:
		n.origin.StartWrite(request, deadline)
	}
}

func (n *Node) failWrite(request *frontend.Request, result frontend.Result) {
	if result.Status == frontend.StatusRefused {
		result = n.makeRefusal(result.Reason, result.RetryAfter)
	}
	n.completeWrite(request, result)
}

func (n *Node) completeWrite(request *frontend.Request, result frontend.Result) {
	if result.Status == frontend.StatusOK && !n.lease.CanAnswerKey(request.Key) {
		result = frontend.Result{Status: frontend.StatusUnknown, Reason: fill.ReasonNameExpired}
	}
	if result.Status == frontend.StatusRefused {
		n.metrics.refusalsByCode[result.Code].Add(1)
	}
	n.countWrite(request, result.Status)
	request.Done(result)
}

func (n *Node) acknowledgeWrite(write writelink.Write, reply *wire.WriteReply) {
	request := write.Request
	if reply.WrittenAt.LogID != n.log.GetID() {
		// The node cannot raise its floor to another log's offset, so it must not
		// return the version (I5).
		n.completeWrite(request, frontend.Result{Status: frontend.StatusUnknown, Reason: fill.ReasonLogReplaced})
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
	p := n.locateKey(request.Key)
	if reply.IsRewritten || reply.IsInvalidation && n.fills.Find(p.ID, request.Key) == nil {
		o.Kind, o.Value = keyspace.KindInvalidated, nil
	}
	n.install(p, &o, p.RegisterFence(), store.PutSpeculative)
	writtenKind, value := write.GetWrittenState(reply)
	n.completeWrite(request, frontend.Result{
		Status: frontend.StatusOK, Version: reply.Version, Exists: reply.Existed, WrittenKind: writtenKind, Value: value,
		Evidence: frontend.Evidence{LogID: n.log.GetID(), WrittenAt: o.WrittenAt, AsOf: o.AsOf, Age: o.GetAge(request.ReceivedAt)},
	})
}
