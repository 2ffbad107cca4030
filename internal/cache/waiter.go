package cache

import (
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

const (
	// defaultRetryAfter is the least retry-after of a refusal that this node originates.
	defaultRetryAfter = 100 * time.Millisecond
)

func (n *Node) getDeadline(request *frontend.Request) clock.Instant {
	deadline := request.ReceivedAt.Add(n.options.RequestTimeout - fill.ReplyMargin)
	if request.Deadline != 0 {
		return min(deadline, request.Deadline)
	}
	return deadline
}

// answerWaiter gives w a fresh answer.
func (n *Node) answerWaiter(w *fill.Waiter, a *fill.Answer) {
	if w.Request == nil {
		n.sendFetchReply(w, &wire.FetchReply{Status: wire.FetchHit}, &a.Observation)
		return
	}
	if !n.lease.CanAnswerKey(w.Request.Key) {
		n.postponeRequest(w.Request)
		return
	}
	if a.Version < w.Request.MinVersion {
		w.Request.Done(frontend.Result{Status: frontend.StatusInvalid, Reason: fill.ReasonNoSuchVersion})
		return
	}
	if a.Source == frontend.SourceOrigin {
		w.Request.Session.RecordOriginRead(a.Kind == keyspace.KindValue)
	}
	n.countFreshRead(w.Request, a.Source)
	w.Request.Done(a.MakeResult(n.log.GetID(), w.ReceivedAt))
}

// refuseWaiter ends a read that has no fresh answer. lastKnown is nil, or a
// version that the node does not know to be replaced; it is returned marked-stale
// if the family and the read allow that.
func (n *Node) refuseWaiter(w *fill.Waiter, refusal frontend.Result, lastKnown *fill.Answer) {
	if lastKnown != nil && (lastKnown.ValidAt < w.MinValidAt || !n.canServeStale(&lastKnown.Observation, w.ReceivedAt)) {
		lastKnown = nil
	}
	switch request := w.Request; {
	case request == nil:
		var o *fill.Observation
		if lastKnown != nil {
			o = &lastKnown.Observation
		}
		n.sendFetchReply(w, &wire.FetchReply{Status: wire.FetchRefused, RetryAfter: refusal.RetryAfter, Reason: refusal.Reason, RefusalCode: uint8(refusal.Code)}, o)
	case refusal.Code == frontend.RefusalInvalidKey:
		request.Done(frontend.Result{Status: frontend.StatusInvalid, Reason: refusal.Reason})
	case lastKnown != nil && lastKnown.AsOf >= w.Required && request.AllowsStale && !request.IsStrict && request.MinVersion == 0 &&
		n.lease.CanAnswerKey(request.Key) && lastKnown.ValidAt >= n.lease.GetExclusiveAt():
		result := lastKnown.MakeResult(n.log.GetID(), w.ReceivedAt)
		result.IsStale = true
		n.metrics.staleReads.Inc()
		request.Done(result)
	default:
		n.metrics.refusedReads.Inc()
		n.metrics.refusalsByCode[refusal.Code].Add(1)
		request.Done(refusal)
	}
}

func (n *Node) canServeStale(o *fill.Observation, receivedAt clock.Instant) bool {
	maxStale, isAllowed := n.options.MaxStaleByFamily[string(keyspace.GetFamily(o.Key))]
	return isAllowed && o.GetAge(receivedAt) <= maxStale
}

// makeRefusal returns a refusal. A retryAfter of 0 selects a jittered default.
func (n *Node) makeRefusal(reason string, retryAfter time.Duration) frontend.Result {
	if retryAfter <= 0 {
		retryAfter = defaultRetryAfter + time.Duration(n.env.Random().Int64N(int64(n.getRetryJitter(reason))))
	}
	return frontend.Result{Status: frontend.StatusRefused, Code: fill.GetRefusalCode(reason), Reason: reason, RetryAfter: retryAfter}
}

// sendFetchReply answers another node's Fetch, with the entry o unless it is nil.
func (n *Node) sendFetchReply(w *fill.Waiter, outcome *wire.FetchReply, o *fill.Observation) {
	reply := &n.server.reply
	*reply = *outcome
	reply.ID = w.FetchID
	if o != nil && !n.server.backlog.reserveBytes(n.env.Now(), w.Conn, len(o.Value), 2*n.options.Memory.PeerBytes) {
		reply.Status = wire.FetchBusy
	} else if o != nil {
		reply.Kind, reply.Version, reply.Value, reply.IsFromOrigin = o.Kind, o.Version, o.Value, o.Source == frontend.SourceOrigin
		// The Fetch was sent before receivedAt, so this age holds from its send time.
		reply.Evidence = wire.Evidence{LogID: n.log.GetID(), WrittenAt: o.WrittenAt, AsOf: o.AsOf, Age: o.GetAge(w.ReceivedAt)}
	}
	w.Conn.Send(reply)
	reply.Value = nil
}
