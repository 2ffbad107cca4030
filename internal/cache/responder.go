package cache

import (
	"time"

	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

const (
	// defaultRetryAfter is the least retry-after of a refusal that this node originates.
	defaultRetryAfter = 100 * time.Millisecond
)

// responder ends the requests of clients and of other nodes, under the lease of the node's name. It implements fill.Responder.
type responder struct {
	*services
	// earlyRequests wait for the node's start, as do the reads whose answer found the lease expired.
	earlyRequests           flow.DeadlineQueue[*frontend.Request]
	readOutage, writeOutage outage
	pendingQueue            replyQueue
	// reply is the encoding source. As a field, it is not allocated per message.
	reply wire.FetchReply
}

// AnswerWaiter gives w a fresh answer.
func (r *responder) AnswerWaiter(w *fill.Waiter, a *fill.Answer) {
	if w.Request == nil {
		r.sendFetchReply(w, &wire.FetchReply{Status: wire.FetchHit}, &a.Observation)
		return
	}
	if !r.lease.CanAnswerKey(w.Request.Key) {
		r.postponeRequest(w.Request)
		return
	}
	if a.Version < w.Request.MinVersion {
		w.Request.Done(frontend.Result{Status: frontend.StatusInvalid, Reason: fill.ReasonNoSuchVersion})
		return
	}
	if a.Source == frontend.SourceOrigin {
		w.Request.Session.RecordOriginRead(a.Kind == keyspace.KindValue)
	}
	r.countFreshRead(w.Request, a.Source)
	r.completeRead(w.Request, a.MakeResult(r.log.GetID(), w.ReceivedAt))
}

// RefuseWaiter ends a read that has no fresh answer. lastKnown is nil, or a
// version that the node does not know to be replaced; it is returned marked-stale
// if the family and the read allow that.
func (r *responder) RefuseWaiter(w *fill.Waiter, refusal frontend.Result, lastKnown *fill.Answer) {
	if lastKnown != nil && (lastKnown.ValidAt < w.MinValidAt || !r.canServeStale(&lastKnown.Observation, w.ReceivedAt)) {
		lastKnown = nil
	}
	switch request := w.Request; {
	case request == nil:
		var o *fill.Observation
		if lastKnown != nil {
			o = &lastKnown.Observation
		}
		r.sendFetchReply(w, &wire.FetchReply{Status: wire.FetchRefused, RetryAfter: refusal.RetryAfter, Reason: refusal.Reason, RefusalCode: uint8(refusal.Code)}, o)
	case refusal.Code == frontend.RefusalInvalidKey:
		request.Done(frontend.Result{Status: frontend.StatusInvalid, Reason: refusal.Reason})
	case lastKnown != nil && lastKnown.AsOf >= w.Required && request.AllowsStale && !request.IsStrict && request.MinVersion == 0 &&
		r.lease.CanAnswerKey(request.Key) && lastKnown.ValidAt >= r.lease.GetExclusiveAt():
		result := lastKnown.MakeResult(r.log.GetID(), w.ReceivedAt)
		result.IsStale = true
		r.metrics.staleReads.Inc()
		r.completeRead(request, result)
	default:
		r.metrics.refusedReads.Inc()
		r.metrics.refusalsByCode[refusal.Code].Add(1)
		r.completeRead(request, refusal)
	}
}

func (r *responder) completeRead(request *frontend.Request, result frontend.Result) {
	r.options.Traffic.RecordRead(request.Key, &result)
	request.Done(result)
}

func (r *responder) canServeStale(o *fill.Observation, receivedAt clock.Instant) bool {
	maxStale, isAllowed := r.options.MaxStaleByFamily[string(keyspace.GetFamily(o.Key))]
	return isAllowed && o.GetAge(receivedAt) <= maxStale
}

// MakeRefusal returns a refusal. A retryAfter of 0 selects a jittered default.
func (r *responder) MakeRefusal(reason string, retryAfter time.Duration) frontend.Result {
	if retryAfter <= 0 {
		retryAfter = defaultRetryAfter + time.Duration(r.env.Random().Int64N(int64(r.getRetryJitter(reason))))
	}
	return frontend.Result{Status: frontend.StatusRefused, Code: fill.GetRefusalCode(reason), Reason: reason, RetryAfter: retryAfter}
}

// sendFetchReply answers another node's Fetch, with the entry o unless it is nil.
func (r *responder) sendFetchReply(w *fill.Waiter, outcome *wire.FetchReply, o *fill.Observation) {
	reply := &r.reply
	*reply = *outcome
	reply.ID = w.FetchID
	if o != nil && !r.pendingQueue.reserveBytes(r.env.Now(), w.Conn, len(o.Value), 2*r.options.Memory.PeerBytes) {
		reply.Status = wire.FetchBusy
	} else if o != nil {
		reply.Kind, reply.Version, reply.Value, reply.IsFromOrigin = o.Kind, o.Version, o.Value, o.Source == frontend.SourceOrigin
		// The Fetch was sent before receivedAt, so this age holds from its send time.
		reply.Evidence = wire.Evidence{LogID: r.log.GetID(), WrittenAt: o.WrittenAt, AsOf: o.AsOf, Age: o.GetAge(w.ReceivedAt)}
	}
	w.Conn.Send(reply)
	reply.Value = nil
}

// postponeRequest holds request until the node has started and has its lease, or until the deadline.
func (r *responder) postponeRequest(request *frontend.Request) {
	if r.earlyRequests.GetCount() >= r.options.Memory.MaxWaiterCount {
		r.refusePostponedRequest(request)
		return
	}
	r.earlyRequests.Push(request, r.getDeadline(request))
	r.scheduleTick()
}

func (r *responder) refusePostponedRequest(request *frontend.Request) {
	if r.isStarted {
		r.refuseRequest(request, fill.ReasonNameExpired)
	} else {
		request.Done(r.MakeRefusal(fill.ReasonStarting, 0))
	}
}

func (r *responder) refuseRequest(request *frontend.Request, reason string) {
	if request.Operation == frontend.OperationRead {
		r.RefuseWaiter(&fill.Waiter{Request: request}, r.MakeRefusal(reason, 0), nil)
	} else {
		r.completeWrite(request, r.MakeRefusal(reason, 0))
	}
}

func (r *responder) completeWrite(request *frontend.Request, result frontend.Result) {
	if result.Status == frontend.StatusOK && !r.lease.CanAnswerKey(request.Key) {
		result = frontend.Result{Status: frontend.StatusUnknown, Reason: fill.ReasonNameExpired}
	}
	if result.Status == frontend.StatusRefused {
		r.metrics.refusalsByCode[result.Code].Add(1)
	}
	r.countWrite(request, result.Status)
	request.Done(result)
}

// countFreshRead counts a read that a turn answers. The hit path counts its own, and reads no clock for that.
func (r *responder) countFreshRead(request *frontend.Request, source frontend.Source) {
	r.metrics.readsBySource[source].Inc()
	r.metrics.readWait.Observe(r.env.Now().Sub(request.ReceivedAt).Seconds())
}

func (r *responder) countWrite(request *frontend.Request, status frontend.Status) {
	r.metrics.writesByStatus[status].Inc()
	if status == frontend.StatusOK {
		r.metrics.writeDuration.Observe(r.env.Now().Sub(request.ReceivedAt).Seconds())
	}
}
