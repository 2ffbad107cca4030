package cache

import (
	"bytes"
	"time"

	"example.com/lodestar/internal/cache/freshness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// replyMargin is the part of a timeout that is left for the tick and the reply.
	replyMargin = 3 * tickInterval
	// defaultRetryAfter is the least retry-after of a refusal that this node originates.
	defaultRetryAfter = 100 * time.Millisecond
	// A session is low priority from half of maxAbsentMissScore.
	maxAbsentMissScore = 64
)

// The reasons of refusals.
const (
	reasonStarting      = "the node is starting"
	reasonOverloaded    = "too many requests are pending on the node"
	reasonTimeout       = "no fresh value was available within the request timeout"
	reasonSlowOrigin    = "too many reads are waiting for the origin"
	reasonNoHead        = frontend.ReasonNoHead
	reasonNoAdmission   = "no admission server is reachable"
	reasonNoOrigin      = frontend.ReasonNoOrigin
	reasonNameExpired   = "the node has not reached the log for too long to answer under its name"
	reasonNameInUse     = frontend.ReasonNameInUse
	reasonLogReplaced   = "the log was replaced"
	reasonNoSuchVersion = "MINVERSION is above the key's current version"
)

// waiter is one read that has not been answered: a client's request, or a Fetch
// from another node.
type waiter struct {
	receivedAt, deadline clock.Instant
	// required is the least as_of that may answer the read.
	required      keyspace.Index
	isLowPriority bool

	request *frontend.Request

	conn      rpc.Conn
	fetchID   uint64
	readCount uint32 // the reads that a Fetch stands for
}

func (n *Node) getDeadline(request *frontend.Request) clock.Instant {
	deadline := request.ReceivedAt.Add(n.options.RequestTimeout - replyMargin)
	if request.Deadline != 0 {
		return min(deadline, request.Deadline)
	}
	return deadline
}

// canAccept reports whether o is a fresh answer for this read. Each waiter is
// judged by its own start time (I4).
func (w *waiter) canAccept(o *observation) bool {
	return o.asOf >= w.required && o.getAge(w.receivedAt) < freshness.Bound
}

// answer is an observation on its way to waiters. Clients may retain a value, so
// it is copied once for all of them.
type answer struct {
	observation
	isValueOwned bool
}

func (a *answer) getOwnedValue() []byte {
	if !a.isValueOwned {
		a.Value, a.isValueOwned = bytes.Clone(a.Value), true
	}
	return a.Value
}

func (a *answer) makeResult(logID keyspace.LogID, receivedAt clock.Instant) frontend.Result {
	return frontend.Result{
		Status: frontend.StatusOK, Source: a.source, Exists: a.Kind == keyspace.KindValue,
		Version: a.Version, Value: a.getOwnedValue(),
		Evidence: frontend.Evidence{LogID: logID, WrittenAt: a.writtenAt, AsOf: a.asOf, Age: a.getAge(receivedAt)},
	}
}

// answerWaiter gives w a fresh answer.
func (n *Node) answerWaiter(w *waiter, a *answer) {
	if w.request == nil {
		n.sendFetchReply(w, &wire.FetchReply{Status: wire.FetchHit}, &a.observation)
		return
	}
	if !n.lease.CanAnswerKey(w.request.Key) {
		n.postponeRequest(w.request)
		return
	}
	if a.Version < w.request.MinVersion {
		w.request.Done(frontend.Result{Status: frontend.StatusInvalid, Reason: reasonNoSuchVersion})
		return
	}
	if session := w.request.Session; session != nil && a.source == frontend.SourceOrigin {
		if a.Version == 0 {
			session.AbsentMissScore = min(session.AbsentMissScore+1, maxAbsentMissScore)
		} else {
			session.AbsentMissScore = max(session.AbsentMissScore-1, 0)
		}
	}
	n.countFreshRead(w.request, a.source)
	w.request.Done(a.makeResult(n.log.GetID(), w.receivedAt))
}

// refuseWaiter ends a read that has no fresh answer. lastKnown is nil, or a
// version that the node does not know to be replaced; it is returned marked-stale
// if the family and the read allow that.
func (n *Node) refuseWaiter(w *waiter, refusal frontend.Result, lastKnown *answer) {
	if lastKnown != nil && !n.canServeStale(&lastKnown.observation, w.receivedAt) {
		lastKnown = nil
	}
	switch request := w.request; {
	case request == nil:
		var o *observation
		if lastKnown != nil {
			o = &lastKnown.observation
		}
		n.sendFetchReply(w, &wire.FetchReply{Status: wire.FetchRefused, RetryAfter: refusal.RetryAfter, Reason: refusal.Reason, RefusalCode: uint8(refusal.Code)}, o)
	case refusal.Code == frontend.RefusalInvalidKey:
		request.Done(frontend.Result{Status: frontend.StatusInvalid, Reason: refusal.Reason})
	case lastKnown != nil && lastKnown.asOf >= w.required && request.AllowsStale && !request.IsStrict && request.MinVersion == 0 &&
		n.lease.CanAnswerKey(request.Key) && lastKnown.validAt >= n.lease.GetExclusiveAt(request.Key):
		result := lastKnown.makeResult(n.log.GetID(), w.receivedAt)
		result.IsStale = true
		n.metrics.staleReads.Inc()
		request.Done(result)
	default:
		n.metrics.refusedReads.Inc()
		n.metrics.refusalsByCode[refusal.Code]++
		request.Done(refusal)
	}
}

func (n *Node) canServeStale(o *observation, receivedAt clock.Instant) bool {
	maxStale, isAllowed := n.options.MaxStaleByFamily[string(keyspace.GetFamily(o.Key))]
	return isAllowed && o.getAge(receivedAt) <= maxStale
}

// makeRefusal returns a refusal. A retryAfter of 0 selects a jittered default.
func (n *Node) makeRefusal(reason string, retryAfter time.Duration) frontend.Result {
	if retryAfter <= 0 {
		retryAfter = defaultRetryAfter + time.Duration(n.env.Random().Int64N(int64(n.getRetryJitter(reason))))
	}
	return frontend.Result{Status: frontend.StatusRefused, Code: getRefusalCode(reason), Reason: reason, RetryAfter: retryAfter}
}

// sendFetchReply answers another node's Fetch, with the entry o unless it is nil.
func (n *Node) sendFetchReply(w *waiter, outcome *wire.FetchReply, o *observation) {
	reply := &n.server.reply
	*reply = *outcome
	reply.ID = w.fetchID
	if o != nil && !n.server.reserveReplyBytes(w.conn, len(o.Value), 2*n.options.Memory.PeerBytes) {
		reply.Status = wire.FetchBusy
	} else if o != nil {
		reply.Kind, reply.Version, reply.Value, reply.IsFromOrigin = o.Kind, o.Version, o.Value, o.source == frontend.SourceOrigin
		// The Fetch was sent before receivedAt, so this age holds from its send time.
		reply.Evidence = wire.Evidence{LogID: n.log.GetID(), WrittenAt: o.writtenAt, AsOf: o.asOf, Age: o.getAge(w.receivedAt)}
	}
	w.conn.Send(reply)
	reply.Value = nil
}
