package cache

import (
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// The reasons of writes with an unknown result.
const (
	reasonWriteTimeout      = "the origin did not acknowledge the write within the request timeout"
	reasonWriteDisconnected = "the connection to the origin closed before the acknowledgement"
)

// maxBatchedValueBytes bounds the value of a write that waits for a batch, where
// the limit on unsent bytes does not count it.
const maxBatchedValueBytes = 1 << 10

// writes is the state of the writes that were sent to the origin. All use one
// connection, so they are applied in order, and none is resent (I1).
type writes struct {
	origin  *rpc.Link
	pending flow.DeadlineQueue[pendingWrite]
	// isOriginClosing refuses the writes that the origin's exit would leave unknown.
	isOriginClosing bool
	outage          outage
}

type pendingWrite struct {
	request *frontend.Request
	sentAt  clock.Instant
}

// isOriginSilent reports whether a write would probably end as unknown. A refusal
// is better, because the client can then send the write through another region.
func (w *writes) isOriginSilent() bool {
	return w.origin.GetState() == rpc.LinkStalled && !w.origin.IsBrieflyStalled()
}

func (n *Node) startWrite(request *frontend.Request) {
	w := &n.writes
	message := wire.Write{
		ID: w.pending.GetNextID(), Key: request.Key, Value: request.Value,
		IsDelete: request.Operation == frontend.OperationDelete,
	}
	switch {
	case n.env.Now() >= n.getDeadline(request):
		n.completeWrite(request, n.makeRefusal(fill.ReasonOverloaded, 0))
	case w.pending.GetCount() >= n.options.Memory.MaxWaiterCount || w.origin.GetBufferedBytes() > n.options.Memory.PeerBytes:
		n.completeWrite(request, n.makeRefusal(fill.ReasonOverloaded, 0))
	case !n.lease.CanAnswerKey(request.Key):
		n.completeWrite(request, n.makeRefusal(fill.ReasonNameExpired, 0))
	case w.isOriginClosing:
		n.completeWrite(request, n.makeRefusal(fill.ReasonOriginClosing, 0))
	case w.isOriginSilent() || !w.origin.SendBatched(&message):
		n.completeWrite(request, n.makeRefusal(fill.ReasonNoOrigin, 0))
	default:
		w.pending.Push(pendingWrite{request: request, sentAt: n.env.Now()}, n.getDeadline(request))
		if len(request.Value) > maxBatchedValueBytes {
			w.origin.SendBatch()
		}
	}
}

func (n *Node) completeWrite(request *frontend.Request, result frontend.Result) {
	if result.Status == frontend.StatusOK && !n.lease.CanAnswerKey(request.Key) {
		result = frontend.Result{Status: frontend.StatusUnknown, Reason: fill.ReasonNameExpired}
	}
	if result.Status == frontend.StatusRefused {
		n.metrics.refusalsByCode[result.Code]++
	}
	n.countWrite(request, result.Status)
	request.Done(result)
}

func (n *Node) handleOriginMessage(message wire.Message) {
	reply, isWriteReply := message.(*wire.WriteReply)
	if !isWriteReply {
		return
	}
	write, isPending := n.writes.pending.Take(reply.ID)
	request := write.request
	switch {
	case !isPending:
	case reply.Status == wire.WriteRefused:
		n.writes.isOriginClosing = reply.IsClosing
		n.completeWrite(request, n.makeRefusal(reply.Reason, reply.RetryAfter))
	case reply.Status == wire.WriteInvalid:
		n.completeWrite(request, frontend.Result{Status: frontend.StatusInvalid, Reason: reply.Reason})
	case reply.Status == wire.WriteUnknown:
		n.completeWrite(request, frontend.Result{Status: frontend.StatusUnknown, Reason: reply.Reason})
	case reply.Status != wire.WriteSequenced || reply.WrittenAt.LogID != n.log.GetID():
		// The node cannot raise its floor to another log's offset, so it must not
		// return the version (I5).
		n.completeWrite(request, frontend.Result{Status: frontend.StatusUnknown, Reason: fill.ReasonLogReplaced})
	default:
		o := fill.Observation{
			Entry: keyspace.Entry{Key: request.Key, Value: request.Value, Version: reply.Version, Kind: keyspace.KindValue},
			Hash:  keyspace.HashKey(request.Key), WrittenAt: reply.WrittenAt.Index, AsOf: reply.WrittenAt.Index,
			ValidAt: write.sentAt, Source: frontend.SourcePeer,
		}
		if request.Operation == frontend.OperationDelete {
			o.Kind, o.Value = keyspace.KindAbsent, nil
		}
		p := n.locateKey(request.Key)
		if reply.IsRewritten || reply.IsInvalidation && n.fills.Find(p.ID, request.Key) == nil {
			o.Kind, o.Value = keyspace.KindInvalidated, nil
		}
		n.install(p, &o, p.RegisterFence(), store.PutSpeculative)
		n.completeWrite(request, frontend.Result{
			Status: frontend.StatusOK, Version: reply.Version, Exists: reply.Existed,
			Evidence: frontend.Evidence{LogID: n.log.GetID(), WrittenAt: o.WrittenAt, AsOf: o.AsOf, Age: o.GetAge(request.ReceivedAt)},
		})
	}
}

// abandonWrites ends every pending write with an unknown result.
func (n *Node) abandonWrites() {
	n.writes.isOriginClosing = false
	n.writes.pending.TakeAll(func(write pendingWrite) { n.abandonWrite(write, reasonWriteDisconnected) })
}

func (n *Node) tickWrites() {
	n.writes.pending.TakeExpired(n.env.Now(), func(write pendingWrite) { n.abandonWrite(write, reasonWriteTimeout) })
}

func (n *Node) abandonWrite(write pendingWrite, reason string) {
	n.writes.origin.SendBatch() // It refers to the request's key and value, which Done releases.
	n.completeWrite(write.request, frontend.Result{Status: frontend.StatusUnknown, Reason: reason})
}
